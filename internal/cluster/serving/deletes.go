package serving

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// RecentDeletes is some of the writes that the mirrors hold. Of their rows, only the keys may be used.
type RecentDeletes = replicarpc.Changes

// DeletesAfter returns every delete later than after that has been acknowledged so far. If the
// mirrors no longer reach back that far, the result begins at a published view's frontier instead.
func (r *registry) DeletesAfter(ctx context.Context, id catalog.ID, after hlc.Timestamp) (RecentDeletes, error) {
	return r.recentChanges(ctx, id, replicarpc.AskChanges{After: after, DeletesOnly: true})
}

// ChangesAfter is DeletesAfter for every write, whether or not it deleted anything.
func (r *registry) ChangesAfter(ctx context.Context, id catalog.ID, after hlc.Timestamp) (RecentDeletes, error) {
	return r.recentChanges(ctx, id, replicarpc.AskChanges{After: after})
}

func (r *registry) recentChanges(ctx context.Context, id catalog.ID, ask replicarpc.AskChanges) (recent RecentDeletes, err error) {
	c, err := r.AwaitOpen(ctx, id)
	if err != nil {
		return recent, err
	}
	if c.remote != nil {
		err = c.remote.Ask(ctx, transport.Bulk, protocol.KindRecentChanges, &ask, &recent)
	} else {
		recent, err = c.recentChanges(ctx, ask)
	}
	return recent, r.Explain(id, err)
}

func (c *Collection) recentChanges(ctx context.Context, ask replicarpc.AskChanges) (RecentDeletes, error) {
	recent, err := c.changesAfter(ctx, ask.After)
	if ask.DeletesOnly {
		recent.Changes = slices.DeleteFunc(recent.Changes, func(change *growing.Change) bool { return len(change.Deletes) == 0 })
	}
	return recent, err
}

func (c *Collection) changesAfter(ctx context.Context, after hlc.Timestamp) (RecentDeletes, error) {
	for {
		at, err := c.logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Strong})
		if err != nil {
			return RecentDeletes{}, err
		}
		deletes, held := changesIn(at, after)
		if held {
			return deletes, nil
		}
		deletes, held = changesIn(at, max(after, c.views()[0].Frontier))
		if held {
			return deletes, nil
		}
		c.host.State.Poll() // The logs were trimmed for a view that this gateway has yet to read.
		if err := wait.Sleep(ctx, longestPause); err != nil {
			return RecentDeletes{}, err
		}
	}
}

// changesIn returns the writes in a snapshot that are later than after, and whether it holds them all.
func changesIn(at shardclient.Snapshot, after hlc.Timestamp) (RecentDeletes, bool) {
	deletes := RecentDeletes{After: after, Through: at.Time}
	if after >= at.Time {
		return deletes, true
	}
	for _, mirror := range at.Shards {
		changes, err := mirror.Changes(after, at.Time)
		if err != nil {
			return RecentDeletes{}, false
		}
		deletes.Changes = append(deletes.Changes, changes...)
	}
	return deletes, true
}

// KeepChanges has the mirrors keep some collections' changes from now until release is called,
// as far as the memory for long reads allows. It passes over any that this gateway has not opened.
func (r *registry) KeepChanges(ids ...catalog.ID) (release func()) {
	var held []*heldView
	for id, c := range *r.open.Load() {
		if views := c.views(); len(views) > 0 && slices.Contains(ids, id) {
			views[0].Readers.Add(1)
			held = append(held, views[0])
		}
	}
	return func() {
		for _, v := range held {
			v.Readers.Add(-1)
		}
	}
}

// UnsealedRows returns how many rows were written, and how many deleted, above the frontier.
func (c *Collection) UnsealedRows(ctx context.Context) (written, deleted int, err error) {
	if c.remote != nil {
		var rows replicarpc.UnsealedRows
		err = c.remote.Ask(ctx, transport.Fast, protocol.KindUnsealedRows, &replicarpc.None{}, &rows)
		return rows.Written, rows.Deleted, err
	}
	at, err := c.logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Eventually})
	frontier := c.views()[0].Frontier
	for _, shard := range at.Shards {
		changes, _ := shard.Changes(frontier, max(frontier, at.Time)) // none if a newer view has sealed them
		for _, change := range changes {
			written, deleted = written+change.Rows.Len(), deleted+len(change.Deletes)
		}
	}
	return written, deleted, err
}

// UnsealedBans returns the acknowledged bans and lifts that the ledger may lack, if it is read afterwards.
func (c *Collection) UnsealedBans(ctx context.Context) (records []ban.Record, err error) {
	if c.remote != nil {
		var bans replicarpc.UnsealedBans
		err = c.remote.Ask(ctx, transport.Bulk, protocol.KindUnsealedBans, &replicarpc.None{}, &bans)
		return bans.Records, err
	}
	at, err := c.logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Strong})
	for _, mirror := range at.Shards { // What a mirror has let go of is sealed.
		records = append(records, growing.Bans(mirror.Since(0))...)
	}
	return records, err
}
