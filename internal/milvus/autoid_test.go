package milvus

import (
	"context"
	"errors"
	"testing"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// droppedMeanwhile is a gateway whose collections are gone by the time they are edited.
type droppedMeanwhile struct{ *stub }

func (droppedMeanwhile) Alter(context.Context, string, func(*catalog.Collection) error) error {
	return failure.NotFound
}

func TestAutoIDsOfADroppedCollection(t *testing.T) {
	g, s := newStub(t)
	c, err := s.collection(t.Context(), "items")
	if err != nil {
		t.Fatal(err)
	}
	s.gateway = droppedMeanwhile{g}
	if err := s.chooseKeys(t.Context(), c, make([]schema.Key, 1), snapshot.Retry{}); !errors.Is(err, failure.NotFound) {
		t.Errorf("the insert fails with %v, which invites a retry; want not found", err)
	}
}
