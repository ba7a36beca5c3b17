package milvus

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestAnActionIsDatedBeforeItWaitsForTheStore(t *testing.T) {
	var askedStore, arrived time.Time
	s := newServer(&stub{}, nil, slog.New(slog.DiscardHandler), nil)
	s.audit = &audit.Recorder{Log: audit.Log{Store: blob.NewMemory()}, Active: func(context.Context) bool { return true }, Catalog: func(context.Context) (*catalog.Catalog, error) {
		askedStore = time.Now()
		return &catalog.Catalog{}, nil
	}}
	drop := recorded(func(ctx context.Context, _ *milvuspb.DropCollectionRequest) (any, error) {
		call, err := s.beginWrite(ctx)
		arrived = call.Arrived
		return nil, err
	})
	run := attributed(s, "DropCollection", handler{changes: true}, func(ctx context.Context, _ []byte) (any, error) {
		return drop(ctx, &milvuspb.DropCollectionRequest{CollectionName: "listings"})
	})
	_, err := run(metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", "reason:case 17")), nil)
	if err != nil || arrived.After(askedStore) {
		t.Errorf("the call was dated %v after the store was first asked: %v", arrived.Sub(askedStore), err)
	}
	if events, _, err := s.audit.Log.ActionsOn(t.Context(), "listings"); len(events) != 1 || events[0].Reason != "case 17" {
		t.Errorf("the log has %+v: %v", events, err)
	}
}
