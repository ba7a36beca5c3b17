package backup

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
)

// Bug 686. The first two forms are those of 9c5d3a5.
func TestEveryFormOfAResumePointIsReadBack(t *testing.T) {
	began, restarted := admin.ImportStart{Run: 9}, admin.ImportStart{Run: 9, First: 8}
	for text, want := range map[string]ResumePoint{
		"100":                                     {Rows: 100},
		"100000000000007":                         {100, "000000000007", admin.ImportStart{}},
		"10000000000000700000000000000000009":     {100, "000000000007", began},
		(&ResumePoint{Start: began}).String():     {0, "000000000000", began},
		(&ResumePoint{Start: restarted}).String(): {0, "000000000000", restarted},
	} {
		var got ResumePoint
		if err := got.Set(text); err != nil || got != want || got.String() != text {
			t.Errorf("%s was read as %#v: %v", text, got, err)
		}
	}
}
