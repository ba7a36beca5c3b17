package milvus

import (
	"errors"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/hlc"
)

func TestAMarkedRetryDropsOnlyWhatIsOlderThanItsCall(t *testing.T) {
	for name, c := range map[string]struct {
		age            time.Duration
		retry, stopped bool
	}{
		"a new call":                        {0, false, false},
		"a new call, if a clock is ahead":   {-time.Minute, false, false},
		"a retry":                           {time.Second, true, true},
		"a retry, if the collection is old": {time.Hour, true, false},
	} {
		g, s := newStub(t)
		def, ctx := g.catalog.Named("items"), t.Context()
		def.Created = hlc.At(time.Now().Add(-c.age))
		g.catalog.RecordDrop(catalog.Drop{Name: def.Name, Time: def.Created - 1})
		if c.retry {
			ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("x-retry-attempty", "1"))
		}
		_, err := s.dropCollection(ctx, &milvuspb.DropCollectionRequest{CollectionName: def.Name})
		if c.stopped && !errors.Is(err, failure.Unknown) || !c.stopped && err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
