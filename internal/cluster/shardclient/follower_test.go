package shardclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Bug 146: identical deletes that ended within a call's first 200 ms made the shards skip its rewritten rows, until it failed.
func TestARecheckIsGuardedOnlyFromTheEndOfItsRace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collection := &catalog.Collection{Shards: []catalog.Shard{{Members: []transport.Addr{"leader"}}}}
		f := &Follower{
			hub:    &Hub{net: &transport.Network{}},
			origin: time.Now().Add(-time.Nanosecond), wake: never, timer: time.AfterFunc(never, func() {}),
			machine: NewMachine(collection, 0, 1, func(transport.Addr, transport.Lane, transport.Kind, []byte) {}),
		}
		defer f.timer.Stop()
		f.clock.read, f.clock.onStep = systemClocks(f.origin), f.machine.Suspended
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			_, _, _ = f.Write(ctx, Write{
				Parts:     []schema.Write{{Deletes: []schema.Key{{Int: 1}}}},
				Retry:     Retry{Earliest: time.Now().Add(protocol.RaceWindow)},
				Condition: protocol.Condition{UnchangedSince: 1, OrMatches: &filter.Expr{}},
			})
		}()
		synctest.Wait()
		call := f.machine.links[0].queued[0].call
		if ahead := call.earliest - call.started; !call.guarded || ahead < protocol.RaceWindow/2 {
			t.Errorf("guarded: %v, from %v after its start", call.guarded, ahead)
		}
	})
}
