package catalog

import (
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// Each release wrote its file after two quick setups over REST, and a release of the second collection.
func TestCatalogsOfEarlierReleasesAreMigrated(t *testing.T) {
	for _, release := range []string{"624ed7e", "ef1d3e8"} {
		stored, err := os.ReadFile("testdata/" + release + ".json")
		must(t, err)
		l := ledgerWith(t, string(stored))
		for _, when := range []string{"as it was stored", "once it has been rewritten"} {
			c, err := l.Latest(t.Context())
			must(t, err)
			a, b := c.Named("a"), c.Named("b")
			got := []any{
				a.Released, len(a.LastRemovals), b.Released, b.LastRemovals, b.Consistency, b.Indexes, len(b.Notes), b.Created() != 0,
				int(b.Schema.Key.ID), int(b.Schema.VectorID), int(b.Schema.Attrs[0].ID), strings.Contains(b.Declared, "FloatVector"),
			}
			index := Index{Field: "vector", Params: map[string]string{"index_type": "AUTOINDEX", "metric_type": "COSINE"}}
			want := []any{false, 0, true, map[Removal]Drop{Release: {}}, "Bounded", map[string]Index{"vector": index}, 1, true, 100, 101, 102, true}
			if !reflect.DeepEqual(got, want) {
				t.Errorf("the catalog of %s, %s:\ngot  %v\nwant %v", release, when, got, want)
			}
			_, err = l.Update(t.Context(), noEdit)
			must(t, err)
		}
	}
}

// Otherwise an older program's backup, export or restore would quietly lose part of a definition.
func TestADefinitionWithAnUnknownFieldCannotBeCopied(t *testing.T) {
	var def Collection
	must(t, json.Unmarshal([]byte(`{"Properties": {"Later": 1}, "Name": "a"}`), &def))
	if _, err := json.Marshal(def.ImportedAt(1)); def.Name != "a" || !errors.Is(err, codec.ErrTooNew) {
		t.Errorf("%+v: %v", def, err)
	}
}

func TestDamagedNotesSpoilOnlyTheirCollection(t *testing.T) {
	l := ledgerWith(t, `{"Format": 1, "Collections": [{"Name": "a", "Notes": {"schema": "{"}}, {"Name": "b", "Notes": {"schema": "{}"}}]}`)
	c, err := l.Update(t.Context(), noEdit)
	must(t, err)
	if a, b := c.Named("a"), c.Named("b"); a.Declared != "" || a.Notes["schema"] != "{" || b.Declared != "{}" {
		t.Errorf("%+v and %+v", a, b)
	}
}
