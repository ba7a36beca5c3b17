package backup

import (
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// The last two forms are those of ca3a802a, whose times no longer matter.
func TestEveryFormOfAResumePointIsRead(t *testing.T) {
	for text, want := range map[string]ResumePoint{
		"100":                                 {Rows: 100},
		"100000000000007":                     {100, "000000000007"},
		"10000000000000700000000000000000009": {100, "000000000007"},
		"1000000000000070000000000000000000900000000000000000008": {100, "000000000007"},
	} {
		var got ResumePoint
		if err := got.Set(text); err != nil || got != want || got.String() != text[:min(len(text), 15)] {
			t.Errorf("%s was read as %#v: %v", text, got, err)
		}
	}
}

func TestAsOfTakesOnlyTimesThatMeanOneMoment(t *testing.T) {
	want := hlc.At(time.Date(2027, 1, 31, 2, 0, 0, 0, time.UTC))
	printed := (&AsOf{Time: want}).String()
	for _, text := range []string{"2027-01-31T02:00:00Z", "2027-01-31T03:00:00.000+01:00", "2027-01-31 02:00:00+00:00", "2027-01-31T03:00:00+0100", printed} {
		var got AsOf
		if err := got.Set(text); err != nil || got.Time != want {
			t.Errorf("%s was read as %v: %v", text, got.Time, err)
		}
	}
	for _, text := range []string{"", "2027-01-31", "2027-01-31T02:00:00", "1801360800", "1801360800000", "1801360800000000", "9999-01-01T00:00:00Z", "yesterday"} {
		var got AsOf
		if got.Set(text) == nil {
			t.Errorf("%q was read as %v", text, got.Time)
		}
	}
}
