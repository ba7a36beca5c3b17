package dataset

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// AsOfNow stands for the time at which an import starts.
const AsOfNow = hlc.Max

// MaxAsOfLead allows for the difference between the clock that dated the data and the cluster's.
const MaxAsOfLead = time.Minute

// earliestAsOf tells a cluster's timestamp from a count of seconds, milliseconds or microseconds.
var earliestAsOf = hlc.At(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))

// ParseAsOf parses when some data was read: "now", a time with its zone, or one of the cluster's timestamps.
func ParseAsOf(text string) (hlc.Timestamp, error) {
	if text == "now" {
		return AsOfNow, nil
	}
	var at hlc.Timestamp
	if n, err := strconv.ParseUint(text, 10, 64); err == nil {
		at = hlc.Timestamp(n)
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02 15:04:05Z07:00", "2006-01-02T15:04:05Z0700"} {
		if t, err := time.Parse(layout, text); err == nil && t.After(earliestAsOf.Time()) && t.Before(hlc.Max.Time()) {
			at = hlc.At(t)
		}
	}
	if at < earliestAsOf || at >= AsOfNow {
		return 0, errors.New("give a time with its zone, such as 2027-01-31T02:00:00Z, or the timestamp that an export printed, or now")
	}
	return at, nil
}

// IsOf reports whether the export's collection had an ID, or one of some names.
func (e Export) IsOf(id catalog.ID, names ...string) bool {
	return e.Collection != nil && (e.Collection.ID == id || slices.ContainsFunc(names, e.Collection.HasName))
}
