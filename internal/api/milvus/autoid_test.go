package milvus

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// droppedMeanwhile is a gateway whose collections are gone by the time they are edited.
type droppedMeanwhile struct{ *stub }

func (droppedMeanwhile) TakeAutoIDs(context.Context, catalog.ID, int, int64) (int64, hlc.Timestamp, error) {
	return 0, 0, gateway.ErrDropped
}

func TestAutoIDsOfADroppedCollection(t *testing.T) {
	g, s := newStub(t)
	c, err := s.collection(t.Context(), "items")
	if err != nil {
		t.Fatal(err)
	}
	s.gateway = droppedMeanwhile{g}
	if _, err := gateway.ChooseKeys(t.Context(), s.gateway, c.Collection, make([]schema.Key, 1), shardclient.Retry{}); !errors.Is(err, failure.NotFound) {
		t.Errorf("the insert fails with %v, which invites a retry; want not found", err)
	}
}

// droppedInTheLogs is a gateway that hears of a drop from the logs as it reserves auto IDs, before it has the catalog that records it.
type droppedInTheLogs struct{ *stub }

func (g droppedInTheLogs) TakeAutoIDs(context.Context, catalog.ID, int, int64) (int64, hlc.Timestamp, error) {
	g.catalog.Collections = nil
	return 0, 0, shardclient.ErrDropped
}

// Bug 1922.
func TestAnInsertWhoseAutoIDsMeetADropInTheLogs(t *testing.T) {
	g, s := newStub(t)
	if _, err := s.createCollection(t.Context(), validCreate("auto", func(c *schemapb.CollectionSchema) { c.Fields[0].AutoID = true })); err != nil {
		t.Fatal(err)
	}
	s.gateway = droppedInTheLogs{g}
	_, err := s.insert(t.Context(), validInsert(func(r *milvuspb.InsertRequest) { r.CollectionName, r.FieldsData = "auto", r.FieldsData[1:] }))
	if !errors.Is(err, failure.NotFound) {
		t.Errorf("the insert fails with %v, which invites a retry; want not found", err)
	}
}

// contested is a gateway whose shard skips the first row of each write, so long as there are others.
type contested struct {
	*stub
	stored map[schema.Key]float32
	then   error // the outcome of every write after the first
}

func (g *contested) WriteIf(_ context.Context, _ catalog.ID, m gateway.Mutation, condition protocol.Condition) (hlc.Timestamp, []schema.Key, error) {
	if len(g.stored) > 0 && g.then != nil {
		return 0, nil, g.then
	}
	skip := 0
	if condition.Set() && m.Rows.Len() > 1 {
		skip = 1
	}
	for i := skip; i < m.Rows.Len(); i++ {
		g.stored[m.Rows.Keys[i]] = m.Rows.Row(i).Vector[0]
	}
	return snapshotTime, m.Rows.Keys[:skip], nil
}

func TestARowWhoseAutoIDIsTakenMeanwhileGetsAnother(t *testing.T) {
	for _, then := range []error{nil, failure.Overloaded} {
		g, s := newStub(t)
		c, err := s.collection(t.Context(), "items")
		if err != nil {
			t.Fatal(err)
		}
		shard := &contested{g, map[schema.Key]float32{}, then}
		s.gateway = shard
		var rows schema.Rows
		for i := range 3 {
			rows.Append(schema.Row{Vector: []float32{float32(i + 1), 0}})
		}
		free, err := gateway.ChooseKeys(t.Context(), s.gateway, c.Collection, rows.Keys, shardclient.Retry{})
		if err != nil {
			t.Fatal(err)
		}
		_, keys, err := gateway.InsertNew(t.Context(), s.gateway, c.Collection, rows, free, shardclient.Retry{})
		if then != nil {
			if failure.CodeOf(err) != failure.Unknown {
				t.Errorf("an insert that was partly applied ends with %v", err)
			}
			continue
		}
		if err != nil || len(shard.stored) != 3 || slices.Contains(keys, rows.Keys[0]) {
			t.Fatalf("the rows have the keys %v, and the shard holds %v: %v", keys, shard.stored, err)
		}
		for i, key := range keys {
			if shard.stored[key] != float32(i+1) {
				t.Errorf("row %d is said to have the key %v, but the shard holds %v", i, key, shard.stored)
			}
		}
	}
}
