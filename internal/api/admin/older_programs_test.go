package admin

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

func TestAnOriginHasOnlyTheFieldsOfTheActiveVersion(t *testing.T) {
	whole := catalog.Origin{Beside: 1, Nonce: "n"}
	for version, want := range map[compat.Version]catalog.Origin{compat.Extensible: {}, compat.Fenced: {Beside: 1}, compat.Attributed: whole} {
		if got := *originAt(whole, version); !reflect.DeepEqual(got, want) {
			t.Errorf("at version %d the origin is %+v, want %+v", version, got, want)
		}
	}
}

func TestKeptFiltersAreABooleanIfThatSaysEverything(t *testing.T) {
	for _, c := range []struct {
		kept    KeptFilters
		boolean bool
	}{
		{KeptFilters{}, true},
		{KeptFilters{Whole: true}, true},
		{KeptFilters{Stalled: true}, false},
		{KeptFilters{Whole: true, Erased: takedown.Interval{Through: 1}}, false},
	} {
		data, err := json.Marshal(c.kept)
		var read KeptFilters
		if err != nil || json.Unmarshal(data, &read) != nil || !reflect.DeepEqual(read, c.kept) {
			t.Errorf("%+v was sent as %s and read as %+v: %v", c.kept, data, read, err)
		}
		if older := json.Unmarshal(data, new(bool)); (older == nil) != c.boolean {
			t.Errorf("an older program reads %s with the error %v", data, older)
		}
	}
}
