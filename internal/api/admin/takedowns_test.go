package admin

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 186.
func TestANamesakeWithALowerIDIsRelatedOnlyIfTheStoreHasLostTheCollection(t *testing.T) {
	def := func(id catalog.ID, name, created string) *catalog.Collection {
		return &catalog.Collection{ID: id, Name: name, Notes: map[string]string{catalog.NoteCreated: created}}
	}
	s := &Server{ClusterID: "x"}
	for name, c := range map[string]struct {
		under5  *catalog.Collection
		related bool
	}{
		"the collection":         {def(5, "c", "50"), false},
		"a lost definition":      {&catalog.Collection{ID: 5}, false},
		"nothing":                {def(3, "other", "60"), true},
		"one with another name":  {def(5, "other", "60"), true},
		"one that is made later": {def(5, "c", "60"), true},
	} {
		all := []*catalog.Collection{def(2, "c", "20"), c.under5}
		relatives := s.relativesAmong(&catalog.Catalog{Version: 9}, all, Snapshot{Cluster: "x", Collection: def(5, "c", "50")})
		if got := slices.ContainsFunc(relatives, func(r Relative) bool { return r.ID == 2 }); got != c.related {
			t.Errorf("the cluster has %s under the backup's ID, and the namesake is related: %t", name, got)
		}
	}
}
