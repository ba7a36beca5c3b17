package milvus

import (
	"context"
	"errors"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// droppedDuringACount is a gateway that hears of a drop from the logs, before it has the catalog that records it.
type droppedDuringACount struct{ *stub }

func (g droppedDuringACount) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	g.catalog.Collections = nil
	return gateway.Answer{}, shardclient.ErrDropped
}

func TestStatisticsOfACollectionThatIsDroppedMeanwhile(t *testing.T) {
	g, s := newStub(t)
	s.gateway = droppedDuringACount{g}
	_, err := s.statistics(t.Context(), &milvuspb.GetCollectionStatisticsRequest{CollectionName: "items"})
	if !errors.Is(err, failure.NotFound) {
		t.Errorf("the call fails with %v; want not found", err)
	}
}

func TestAWriteThatMeetsADropInTheLogs(t *testing.T) {
	g, s := newStub(t)
	c, err := s.collection(t.Context(), "items")
	if err != nil {
		t.Fatal(err)
	}
	if err := s.explainDrop(t.Context(), c, shardclient.ErrDropped); errors.Is(err, failure.NotFound) {
		t.Errorf("while the name is in use, the write fails with %v", err)
	}
	g.catalog.Collections = nil
	if err := s.explainDrop(t.Context(), c, shardclient.ErrDropped); !errors.Is(err, failure.NotFound) {
		t.Errorf("the write fails with %v; want not found", err)
	}
	if err := s.explainDrop(t.Context(), c, errors.Join(failure.Unknown, shardclient.ErrDropped)); !errors.Is(err, failure.Unknown) {
		t.Errorf("a write that may have applied fails with %v", err)
	}
}

// The catalog goes on listing a collection, marked as being dropped, until every shard has committed the drop.
func TestAWriteThatMeetsAnUnfinishedDrop(t *testing.T) {
	g, s := newStub(t)
	c, err := s.collection(t.Context(), "items")
	if err != nil {
		t.Fatal(err)
	}
	marked := *c.Collection
	marked.Epoch = catalog.DropEpoch
	g.catalog.Collections = []*catalog.Collection{&marked}
	if err := s.explainDrop(t.Context(), c, shardclient.ErrDropped); !errors.Is(err, failure.NotFound) {
		t.Errorf("the write fails with %v; want not found", err)
	}
	marked.ID++
	if err := s.explainDrop(t.Context(), c, shardclient.ErrDropped); errors.Is(err, failure.NotFound) {
		t.Errorf("while another collection has the name, the write fails with %v", err)
	}
}
