package filter

import (
	"slices"
	"testing"
)

func TestNamesLeaveOutStringsAndTemplates(t *testing.T) {
	got := slices.Collect(Names(`a == 'b' && $meta["c"] > 1e3 && d["e"] == {f}`))
	if want := []string{"a", "$meta", "c", "d"}; !slices.Equal(got, want) {
		t.Errorf("the names are %q, want %q", got, want)
	}
}
