package catalog

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// Bug 764.
func TestACollectionServesANameFromWhenItTookIt(t *testing.T) {
	def := &Collection{ID: 2, Name: "c", Naming: Naming{AllAliases: []string{"live"}}}
	for name, c := range map[string]struct {
		moves []Move
		want  hlc.Timestamp
	}{
		"before the start":  {[]Move{{Name: "c", From: 1, At: 5, Taken: 5}}, 10},
		"free for a while":  {[]Move{{Name: "c", From: 1, At: 20, Taken: 30}, {Name: "next", From: 2, At: 30}}, 30},
		"through a third":   {[]Move{{Name: "c", From: 1, At: 20, Taken: 20}, {Name: "c", From: 3, At: 30, Taken: 30}}, 30},
		"a gateway ahead":   {[]Move{{Name: "c", From: 1, At: 900, Taken: 20}}, 20},
		"time unknown":      {[]Move{{Name: "c", From: 1, At: 20}}, 10},
		"away and back":     {[]Move{{Name: "c", From: 2, At: 20}, {Name: "c", From: 1, At: 30, Taken: 30}}, 10},
		"an alias led them": {[]Move{{Name: "live", From: 1, At: 20, Taken: 20, Version: 9}, {Name: "c", From: 1, At: 30, Taken: 30}}, 20},
	} {
		if got := (&Catalog{Moves: c.moves}).ServedSince(def, "c", 10); got != c.want {
			t.Errorf("%s: since %d, not %d", name, got, c.want)
		}
	}
}
