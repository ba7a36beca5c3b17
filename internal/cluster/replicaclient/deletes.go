package replicaclient

import (
	"context"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// maxRecoveryCalls is more than the shards that one force-recover works on at once.
const maxRecoveryCalls = 256

// deleteRecord has the unsealed deletes and bans that this gateway has forwarded.
//
// When a shard is forced to go on without its majority, the deletes that its log lacks are taken from a
// mirror. Mirrors on stream nodes may be lost with that majority, but each delete has passed through some gateway.
type deleteRecord struct {
	mu     sync.Mutex
	shards []protocol.Mirror // whose writes are in no order
}

// add notes the parts of a write that have been applied.
func (d *deleteRecord) add(w *shardclient.Write, outcome *shardclient.Outcome) {
	for shard, at := range outcome.Times {
		if at == 0 || w.Retry.DryRun || w.Retry.AuditOnly {
			continue
		}
		applied := protocol.MirroredWrite{Time: at, Deletes: w.Parts[shard].Deletes}
		if w.Bans != nil {
			applied.Bans = w.Bans[shard]
		}
		if len(applied.Deletes) > 0 && len(outcome.Skipped) > 0 {
			applied = without(applied, outcome.Skipped)
		}
		d.note(shard, outcome.LogEpochs[shard], applied)
	}
}

// without returns a copy of a write, less the deletes and bans of some keys.
func without(w protocol.MirroredWrite, keys []schema.Key) protocol.MirroredWrite {
	skipped := make(map[ban.Digest]bool, len(keys))
	for _, key := range keys {
		skipped[ban.DigestOf(key)] = true
	}
	w.Deletes = slices.DeleteFunc(slices.Clone(w.Deletes), func(key schema.Key) bool { return skipped[ban.DigestOf(key)] })
	w.Bans = slices.DeleteFunc(slices.Clone(w.Bans), func(r ban.Record) bool { return skipped[r.Key] })
	return w
}

func (d *deleteRecord) note(shard int, logEpoch uint64, w protocol.MirroredWrite) {
	d.mu.Lock()
	defer d.mu.Unlock()
	record := &d.shards[shard]
	if logEpoch < record.LogEpoch {
		return
	}
	if logEpoch > record.LogEpoch {
		*record = protocol.Mirror{LogEpoch: logEpoch}
	}
	record.Issued = max(record.Issued, w.Time)
	if len(w.Deletes)+len(w.Bans) > 0 {
		record.Writes = append(record.Writes, w)
	}
}

// trim forgets the writes that are sealed.
func (d *deleteRecord) trim(frontier hlc.Timestamp) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.shards {
		d.shards[i].Writes = after(d.shards[i].Writes, frontier)
	}
}

func after(writes []protocol.MirroredWrite, t hlc.Timestamp) []protocol.MirroredWrite {
	return slices.DeleteFunc(writes, func(w protocol.MirroredWrite) bool { return w.Time <= t })
}

func (c *Client) serveForwardedDeletes(_ context.Context, ask protocol.AskMirror) (protocol.Mirror, error) {
	c.mu.Lock()
	collection := c.collections[ask.Shard.Collection]
	c.mu.Unlock()
	if collection == nil {
		return protocol.Mirror{}, nil
	}
	d := &collection.deletes
	d.mu.Lock()
	defer d.mu.Unlock()
	record := d.shards[ask.Shard.Index]
	record.Writes = after(slices.Clone(record.Writes), ask.After)
	return record, nil
}
