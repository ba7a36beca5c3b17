package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// An insert whose keys are skipped is sent again after a pause that doubles, for about 10 s in all.
const firstSkipPause, lastSkipPause = 5 * time.Millisecond, 6 * time.Second

// Inserter is the part of a Gateway that an insert with auto IDs needs.
type Inserter interface {
	TakeAutoIDs(ctx context.Context, id catalog.ID, shard int, n int64) (int64, hlc.Timestamp, error)
	WriteIf(context.Context, catalog.ID, Mutation, protocol.Condition) (hlc.Timestamp, []schema.Key, error)
}

// ChooseKeys fills in keys with auto IDs, and returns a time at which no row had any of them.
func ChooseKeys(ctx context.Context, g Inserter, c *catalog.Collection, keys []schema.Key, retry shardclient.Retry) (hlc.Timestamp, error) {
	// All the keys fall on one shard, which the request decides. So every attempt at a call
	// goes to the shard that knows whether an earlier one was applied.
	shards := max(len(c.Shards), 1)
	shard := int(retry.Fingerprint % uint64(shards))
	free := hlc.Max
	for len(keys) > 0 {
		n := int64(len(keys))
		first, at, err := g.TakeAutoIDs(ctx, c.ID, shard, n)
		if errors.Is(err, failure.NotFound) {
			return 0, err
		}
		if errors.Is(err, shardclient.ErrDropped) {
			return 0, shardclient.ErrDropped
		}
		if err != nil { // Whatever became of the reservation, no row has been written.
			return 0, failure.Unavailable.Errorf("cannot reserve auto IDs: %v", err)
		}
		free = min(free, at)
		for id := first; id < first+n; id++ {
			key := c.AutoKey(id)
			if key.Shard(shards) == shard {
				keys[0], keys = key, keys[1:]
			}
		}
	}
	return free, nil
}

// InsertNew writes rows whose auto IDs were free at some time, and returns the keys that they ended up
// with. The shard skips a key that has been written since, is banned, or that it cannot check. That row gets another ID.
func InsertNew(ctx context.Context, g Inserter, c *catalog.Collection, rows schema.Rows, free hlc.Timestamp, retry shardclient.Retry) (hlc.Timestamp, []schema.Key, error) {
	keys, pending := slices.Clone(rows.Keys), rows
	for pause := firstSkipPause; ; pause *= 2 {
		t, skipped, err := g.WriteIf(ctx, c.ID, Mutation{Rows: pending, Retry: retry, SkipBanned: true}, protocol.Condition{UnchangedSince: free, AutoIDs: true})
		if err == nil && len(skipped) == 0 {
			return t, keys, nil
		}
		if err == nil {
			// The shard has let this call through, and would now take it for a repetition of itself.
			again := shardclient.Retry{Fingerprint: retry.Fingerprint}
			if retry.AsOf != 0 { // An import's batch is skipped whole, and is then not on record. An earlier attempt may have had other keys.
				again.GuardFlags, skipped = retry.GuardFlags, keys
			}
			retry = again
			var positions []int
			pending, positions = selectRows(&rows, keys, skipped)
			err = failure.Overloaded.Errorf("the shard is too busy to check that these auto IDs are unused; retry later, or send fewer rows at once")
			if pause <= lastSkipPause && wait.Sleep(ctx, pause) == nil {
				free, err = ChooseKeys(ctx, g, c, pending.Keys, retry)
			}
			for i, position := range positions {
				keys[position] = pending.Keys[i]
			}
		}
		if err != nil && pending.Len() < rows.Len() {
			return 0, nil, failure.Unknown.Errorf("%d rows were inserted, and then: %v", rows.Len()-pending.Len(), err)
		}
		if err != nil {
			return 0, nil, err
		}
	}
}

// selectRows returns a copy of the rows whose entries in keys are among those wanted, and their positions.
func selectRows(rows *schema.Rows, keys, wanted []schema.Key) (selected schema.Rows, positions []int) {
	wanted = slices.SortedFunc(slices.Values(wanted), schema.Key.Compare)
	for i, key := range keys {
		if _, found := slices.BinarySearchFunc(wanted, key, schema.Key.Compare); found {
			selected.Append(rows.Row(i))
			positions = append(positions, i)
		}
	}
	return selected, positions
}
