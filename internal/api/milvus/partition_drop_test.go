package milvus

import (
	"context"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// dropRecorder lists the notes of filters and the edits that succeed.
type dropRecorder struct {
	*stub
	editing bool
	events  []string
}

func (g *dropRecorder) Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error {
	g.editing = true
	err := g.stub.Alter(ctx, name, func(def *catalog.Collection) error {
		def.Partitions = slices.Clone(def.Partitions)
		return edit(def)
	})
	g.editing = false
	if err == nil {
		g.events = append(g.events, "edit")
	}
	return err
}

func (g *dropRecorder) NoteDeleteByFilter(context.Context, *catalog.Collection, *filter.Expr) {
	event := "note"
	if g.editing {
		event = "note inside an edit"
	}
	g.events = append(g.events, event)
}

func TestADropOfAPartitionIsNotedBeforeItsEdit(t *testing.T) {
	stub, s := newStub(t)
	if _, err := s.createPartition(t.Context(), &milvuspb.CreatePartitionRequest{CollectionName: "items", PartitionName: "p"}); err != nil {
		t.Fatal(err)
	}
	g := &dropRecorder{stub: stub}
	s.gateway = g
	_, err := s.dropPartition(t.Context(), &milvuspb.DropPartitionRequest{CollectionName: "items", PartitionName: "p"})
	if err != nil || !slices.Equal(g.events, []string{"note", "edit"}) {
		t.Errorf("the drop made %q, with the error %v", g.events, err)
	}
}
