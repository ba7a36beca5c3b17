package schema

import (
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // A node's machine may have no database of zones.
)

// The range of a Timestamp: the years 0 to 9999, which are those that ISO 8601 spells with four digits.
var (
	firstTimestamp = time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	lastTimestamp  = time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro() - 1
)

// TimestampValue returns t as a Timestamp field holds it, in microseconds since 1970.
func TimestampValue(t time.Time) Value { return Value{Type: Int64, Int: t.UnixMicro()} }

var timestampLayouts = []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", time.DateOnly}

// ParseTimestamp reads a time in ISO 8601, with a T or a space. One without an offset is in the given zone.
func ParseTimestamp(text string, zone *time.Location) (Value, error) {
	const day = 24 * 60 * 60
	for _, layout := range timestampLayouts {
		t, err := parseInZone(layout, strings.Replace(text, " ", "T", 1), zone)
		if _, offset := t.Zone(); err == nil && -day < offset && offset < day {
			return TimestampValue(t), nil
		}
	}
	return Value{}, invalid("%.60q is not a valid time in ISO 8601, such as 2026-05-01T09:30:00+01:00", text)
}

// parseInZone is time.ParseInLocation, except that a time which the zone's clocks skipped always moves forward
// by the length of the gap. The library moves it back in some zones, so that a date would begin on its eve.
func parseInZone(layout, text string, zone *time.Location) (time.Time, error) {
	t, err := time.ParseInLocation(layout, text, zone)
	if err != nil || zone == time.UTC {
		return t, err
	}
	// A time that was moved back has the offset from before the gap, under which the text is later.
	_, offset := t.Zone()
	literal, err := time.ParseInLocation(layout, text, time.FixedZone("", offset))
	if literal.After(t) {
		return literal, err
	}
	return t, err
}

// FormatTimestamp spells a Timestamp in RFC 3339, in a zone. It uses UTC if RFC 3339 cannot
// spell the local time: in a year outside 0 to 9999, or with an old offset that has seconds.
func FormatTimestamp(v Value, zone *time.Location) []byte {
	t := time.UnixMicro(v.Int).In(zone)
	if _, offset := t.Zone(); offset%60 != 0 || t.Year() < 0 || t.Year() > 9999 {
		t = t.UTC()
	}
	return t.AppendFormat(nil, time.RFC3339Nano)
}

func checkTimestamp(_ *Field, v Value) error {
	if v.Int < firstTimestamp || v.Int > lastTimestamp {
		return invalid("the time is outside the years 0 to 9999 in UTC")
	}
	return nil
}

var zones sync.Map // of *time.Location by name; there are about 600

// LoadZone returns the time zone with an IANA name. The empty name is UTC.
func LoadZone(name string) (*time.Location, error) {
	if zone, ok := zones.Load(name); ok {
		return zone.(*time.Location), nil
	}
	// LoadLocation also takes the machine's own zone, and any spelling of a path to a zone's file.
	zone, err := time.LoadLocation(name)
	if err != nil || name == "Local" || name == "localtime" || strings.Contains(name, ".") || strings.Contains(name, "//") {
		return nil, invalid("the timezone %.60q is not an IANA name, such as Europe/London or UTC", name)
	}
	zones.Store(name, zone)
	return zone, nil
}

// Zone returns the zone that Timezone names.
func (s *Schema) Zone() *time.Location {
	zone, err := LoadZone(s.Timezone)
	if err != nil {
		return time.UTC // Check has refused such a schema.
	}
	return zone
}
