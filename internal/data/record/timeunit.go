package record

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// TimeUnit is the unit of a count of time since 1970. Its zero value means that none was given.
type TimeUnit time.Duration

const day = 24 * time.Hour

var timeUnits = map[string]time.Duration{"days": day, "s": time.Second, "ms": time.Millisecond, "us": time.Microsecond, "ns": time.Nanosecond}

var errNoTimeUnit = errors.New("a time and an integer convert only in a known unit; give --time-unit as days, s, ms, us or ns")

func (u *TimeUnit) String() string {
	for name, length := range timeUnits {
		if TimeUnit(length) == *u {
			return name
		}
	}
	return ""
}

// Type names the flag's value in a command's help.
func (u *TimeUnit) Type() string { return "unit" }

// Set parses what String returned.
func (u *TimeUnit) Set(name string) error {
	*u = TimeUnit(timeUnits[name])
	if *u == 0 {
		return errors.New("the units are days, s, ms, us and ns")
	}
	return nil
}

// Time returns the time that is count units after the start of 1970.
func (u TimeUnit) Time(count int64) time.Time {
	const farthest = 1 << 40 // seconds or days; far beyond the year 9999, and far from overflowing
	if seconds := int64(time.Duration(u) / time.Second); seconds > 0 {
		return time.Unix(min(max(count, -farthest), farthest)*seconds, 0).UTC()
	}
	perSecond := int64(time.Second) / int64(u)
	return time.Unix(count/perSecond, count%perSecond*int64(u)).UTC()
}

// count returns the whole units from the start of 1970 to t, rounded down.
func (u TimeUnit) count(t time.Time) (int64, error) {
	if u == 0 {
		return 0, errNoTimeUnit
	}
	if seconds := int64(time.Duration(u) / time.Second); seconds > 0 {
		return t.Truncate(time.Duration(u)).Unix() / seconds, nil
	}
	perSecond := int64(time.Second) / int64(u)
	if limit := math.MaxInt64 / perSecond; t.Unix() >= limit || t.Unix() < -limit {
		return 0, fmt.Errorf("%s is too far from 1970 to count in %s", t.Format(time.DateOnly), u.String())
	}
	return t.Unix()*perSecond + int64(t.Nanosecond())/int64(u), nil
}
