package milvus

import (
	"context"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The stub keeps no bans. They are tested on real clusters, in test/operations.

func (s *stub) Ban(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order) (hlc.Timestamp, error) {
	return s.Write(ctx, id, gateway.Mutation{Deletes: keys, Ban: order})
}

func (*stub) Lift(context.Context, *catalog.Collection, []schema.Key, []ban.ID, ban.Note) ([][]ban.Ban, error) {
	return nil, nil
}

func (*stub) Bans(_ context.Context, name string) (ban.Snapshot, error) {
	return ban.Snapshot{Ledger: ban.NewLedger(blob.NewMemory(), name)}, nil
}

func (*stub) FindBans(_ context.Context, _ string, keys []schema.Key) ([][]ban.Ban, error) {
	return make([][]ban.Ban, len(keys)), nil
}

func (*stub) ListBans(context.Context, string, ban.Digest, int) ([]ban.Ban, ban.Digest, error) {
	return nil, ban.Digest{}, nil
}

func TestABanThatStopsAPartlyAppliedCallListsItsKeys(t *testing.T) {
	_, s := newStub(t)
	call := newCall(t.Context(), s, "Insert")
	call.write = &progress{}
	call.write.challenge.Partial = true
	refusal := failure.Invalid.Errorf("%w", &shardclient.BannedError{Keys: []schema.Key{{Int: 7}}})
	info := statusOf(call.settle(refusal), true).ExtraInfo
	if info["outcome"] != "unknown" || info[infoBannedKeys] != "[7]" {
		t.Errorf("the reply says %v", info)
	}
}

func (g *stub) BanGuarded(ctx context.Context, id catalog.ID, keys []schema.Key, order *ban.Order, _ shardclient.Retry) (hlc.Timestamp, error) {
	return g.Ban(ctx, id, keys, order)
}
