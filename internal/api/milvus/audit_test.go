package milvus

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc/metadata"

	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestAnActionIsDatedBeforeItWaitsForTheStore(t *testing.T) {
	var askedStore, arrived time.Time
	s := newServer(&stub{}, nil, slog.New(slog.DiscardHandler), nil)
	s.layer.Audit = &audit.Recorder{Log: audit.Log{Store: blob.NewMemory()}, Active: func(context.Context) bool { return true }, Catalog: func(context.Context) (*catalog.Catalog, error) {
		askedStore = time.Now()
		return &catalog.Catalog{}, nil
	}}
	drop := rpc(func(ctx context.Context, _ *milvuspb.DropCollectionRequest) (*commonpb.Status, error) {
		call, err := s.beginWrite(ctx)
		arrived = call.Arrived
		return nil, err
	})
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs("client-request-id", "reason:case 17"))
	_, err := invoke(ctx, s, "DropCollection", drop, marshal(&milvuspb.DropCollectionRequest{CollectionName: "listings"}))
	if err != nil || arrived.After(askedStore) {
		t.Errorf("the call was dated %v after the store was first asked: %v", arrived.Sub(askedStore), err)
	}
	if events, _, err := s.layer.Audit.Log.ActionsOn(t.Context(), "listings"); len(events) != 1 || events[0].Reason != "case 17" {
		t.Errorf("the log has %+v: %v", events, err)
	}
}
