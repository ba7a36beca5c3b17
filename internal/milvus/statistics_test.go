package milvus

import (
	"context"
	"errors"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/snapshot"
)

// droppedDuringACount is a gateway that hears of a drop from the logs, before it has the catalog that records it.
type droppedDuringACount struct{ *stub }

func (g droppedDuringACount) Read(context.Context, catalog.ID, gateway.Query) (gateway.Answer, error) {
	g.catalog.Collections = nil
	return gateway.Answer{}, snapshot.ErrDropped
}

func TestStatisticsOfACollectionThatIsDroppedMeanwhile(t *testing.T) {
	g, s := newStub(t)
	s.gateway = droppedDuringACount{g}
	_, err := s.statistics(t.Context(), &milvuspb.GetCollectionStatisticsRequest{CollectionName: "items"})
	if !errors.Is(err, failure.NotFound) {
		t.Errorf("the call fails with %v; want not found", err)
	}
}
