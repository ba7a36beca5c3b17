package admin

import (
	"testing"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 186. After a rollback of the store, IDs do not show which collection had a name first.
func TestANamesakeWithALowerIDIsRelated(t *testing.T) {
	s, backup := &Server{ClusterID: "x"}, Snapshot{Cluster: "x", Collection: &catalog.Collection{ID: 5, Name: "c"}}
	relatives := s.relativesAmong(&catalog.Catalog{Version: 9}, []*catalog.Collection{{ID: 2, Name: "c"}, {ID: 3, Name: "other"}}, backup)
	if len(relatives) != 1 || relatives[0].ID != 2 {
		t.Fatalf("the relatives are %v", relatives)
	}
	if _, known := (Finish{Backup: backup}).position(relatives[0]); known {
		t.Error("a restore that has not read its deletes may open")
	}
	if position, _ := (Finish{Backup: backup, catchUpOnly: true}).position(relatives[0]); position != hlc.Max {
		t.Error("its old deletes would be applied to a collection that an older program opened")
	}
}
