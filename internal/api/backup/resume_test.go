package backup

import "testing"

// Bug 686. The first two forms are those of 9c5d3a5.
func TestEveryFormOfAResumePointIsReadBack(t *testing.T) {
	for text, want := range map[string]ResumePoint{
		"100":                                 {Rows: 100},
		"100000000000007":                     {100, "000000000007", 0},
		"10000000000000700000000000000000009": {100, "000000000007", 9},
		(&ResumePoint{Start: 9}).String():     {0, "000000000000", 9},
	} {
		var got ResumePoint
		if err := got.Set(text); err != nil || got != want || got.String() != text {
			t.Errorf("%s was read as %#v: %v", text, got, err)
		}
	}
}
