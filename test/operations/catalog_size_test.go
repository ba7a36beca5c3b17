package operations

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestOldVersionsOfTheCatalogAreDeleted(t *testing.T) {
	t.Parallel()
	s := start(t, local.Options{Stream: 1, Query: 1, Index: 1})
	filled := s.fill(s.create("listings"), 10)
	const dropped = 25 // Each takes three versions.
	for i := range dropped {
		name := fmt.Sprint("c", i)
		s.create(name)
		s.check(s.client.Drop(t.Context(), name))
	}
	store, err := blob.Open(filepath.Join(s.Dir, "store"))
	s.check(err)
	s.until(patience, func() []string {
		objects, err := store.List(t.Context(), "catalog/")
		if err != nil || len(objects) > catalog.PruneBlock {
			return []string{fmt.Sprintf("%d objects (%v)", len(objects), err)}
		}
		return nil
	})

	s.restartWith(s.Nodes[0].Argv[0], s.Nodes...)
	s.expect("listings", filled)
	latest, err := catalog.NewLedger(store).Latest(t.Context())
	s.check(err)
	if all, err := new(catalog.History).Through(t.Context(), store, latest.Version); err != nil || len(all) != dropped+1 {
		t.Errorf("the history has %d collections: %v", len(all), err)
	}
}
