package filter

import (
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A time is written ISO '2026-05-01T09:30:00Z', or as a plain string beside a Timestamp field. It
// stays text until it is compared, and is then microseconds, as the field's values are.

// isoLiteral reads the string that follows the word ISO.
func (p *parser) isoLiteral() term {
	t := literal(p.quoted())
	t.typ = schema.Timestamp
	return t
}

func (p *parser) instant(v schema.Value) schema.Value {
	if v.Type != schema.String {
		p.fail("a Timestamptz is compared with a time, such as ISO '2026-05-01T09:30:00Z', and not with a value of type %v", v.Type)
	}
	instant, err := schema.ParseTimestamp(string(v.Bytes), p.schema.Zone())
	if err != nil {
		p.fail("%v", err)
	}
	return instant
}

// microseconds returns a time as an integer.
func (p *parser) microseconds(t term) term {
	switch {
	case p.err != nil:
		return term{}
	case t.op == opLiteral:
		return literal(p.instant(t.values[0]))
	case t.typ != schema.Timestamp:
		p.fail("cannot compare %v with a Timestamptz", t)
	}
	t.typ = schema.Int64
	return t
}

var intervalPattern = regexp.MustCompile(strings.ReplaceAll(`^P(?:#Y)?(?:#M)?(?:#W)?(?:#D)?(?:T(?:#H)?(?:#M)?(?:#S)?)?$`, "#", `(\d{1,10})`))

// maxIntervalYears spans every Timestamp.
const maxIntervalYears = 10000

// shiftTime reads INTERVAL 'P1Y2M3DT4H5M6S', and adds it to a time or subtracts it.
func (p *parser) shiftTime(t term, direction op) term {
	p.expect("interval")
	var written string
	if interval := p.operand(); interval.op == opLiteral && interval.typ == schema.String {
		written = string(interval.values[0].Bytes)
	}
	parts := intervalPattern.FindStringSubmatch(written)
	if parts == nil || !strings.ContainsAny(written, "0123456789") {
		p.fail("%.40q is not an interval in ISO 8601 with whole numbers, such as P1DT12H", written)
		return term{}
	}
	part := func(i int) int64 {
		n, _ := strconv.ParseInt(parts[i], 10, 64) // A part that is left out is zero.
		return n
	}
	months := 12*part(1) + part(2)
	seconds := (((7*part(3)+part(4))*24+part(5))*60+part(6))*60 + part(7)
	if months > 12*maxIntervalYears || seconds > 366*24*3600*maxIntervalYears {
		p.fail("the interval %q is over %d years", written, maxIntervalYears)
	}
	if direction == opSubtract {
		months, seconds = -months, -seconds
	}
	shifted := p.apply(opShiftTime, schema.Timestamp, p.microseconds(t))
	shifted.values = []schema.Value{integer(months), integer(seconds * 1e6)}
	return shifted
}

// shiftTime adds calendar months in UTC, and then microseconds. It gives null where that could overflow.
func shiftTime(v schema.Value, months, microseconds int64) schema.Value {
	if v.Null() || magnitude(v.Int) > 1<<62 {
		return schema.Value{}
	}
	if months != 0 {
		v = schema.TimestampValue(time.UnixMicro(v.Int).UTC().AddDate(0, int(months), 0))
	}
	return integer(v.Int + microseconds)
}
