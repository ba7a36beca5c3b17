package stream_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait/waittest"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// faultyPuts is a store whose writes first call a fault, if one is set.
type faultyPuts struct {
	blob.Store
	fault atomic.Pointer[func(context.Context) error]
}

func (s *faultyPuts) Put(ctx context.Context, name string, data []byte) error {
	if fault := s.fault.Load(); fault != nil {
		return (*fault)(ctx)
	}
	return s.Store.Put(ctx, name, data)
}

func TestAFollowerRecordsTheLastDeletesOfADrop(t *testing.T) {
	for name, fault := range map[string]func(context.Context) error{
		"fails": func(context.Context) error { return errors.New("unmounted") },
		"hangs": func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
	} {
		t.Run("the leader's store "+name, func(t *testing.T) {
			r := newRig(t)
			shared, stores := r.store, make([]*faultyPuts, len(r.nodes))
			for i, n := range r.nodes {
				n.stop()
				stores[i] = &faultyPuts{Store: shared}
				r.store = stores[i]
				r.nodes[i] = r.start(r.members[i], n.Dir)
			}
			r.awaitReady()
			key := schema.Key{Int: 2}
			waittest.Until(t, "a delete", func() bool {
				_, err := r.write(schema.Write{Deletes: []schema.Key{key}})
				return err == nil
			})
			stores[r.leader()].fault.Store(&fault)

			waittest.Until(t, "the drop to be confirmed", func() bool {
				_, err := protocol.FenceMethod.Call(t.Context(), r.net, r.members[r.leader()], protocol.Fence{Shard: r.shard, Epoch: catalog.DropEpoch})
				return err == nil
			})
			found := false
			wanted := takedown.Interval{After: hlc.At(time.Now().Add(-time.Hour)), Through: hlc.At(time.Now().Add(time.Hour))}
			_, err := takedown.NewRecord(shared, uint64(r.shard.Collection)).ScanShard(t.Context(), 0, wanted, func(entries []takedown.Entry) error {
				found = found || slices.ContainsFunc(entries, func(e takedown.Entry) bool { return e.Key == takedown.DigestOf(key) })
				return nil
			})
			if err != nil || !found {
				t.Fatalf("the drop was confirmed, but the record lacks its last delete (error: %v)", err)
			}
		})
	}
}
