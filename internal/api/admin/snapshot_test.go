package admin

import (
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestASnapshotRefusesAViewThatIsOlderThanWhatWasSealed(t *testing.T) {
	s, def := &Server{Node: cluster.Node{Store: blob.NewMemory()}}, &catalog.Collection{ID: 1, Name: "c"}
	if _, err := s.viewThrough(t.Context(), def, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := s.viewThrough(t.Context(), def, 100); !errors.Is(err, failure.Unavailable) {
		t.Fatalf("a store with no views was taken for an empty collection: %v", err)
	}
}
