package readreplica

import (
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

var errViewTooOld = failure.NotServed.Errorf("the log has been trimmed past this gateway's view")

// Mask knows the rows that a read at one snapshot over one frontier must not return: sealed rows whose
// keys changed in between, and any row deleted since. It works only in the process that has the mirrors.
type Mask struct {
	shards             []*growing.Segment
	frontier, snapshot hlc.Timestamp
}

// NewMask returns the mask of a snapshot. A view that has overtaken the snapshot is a fresher snapshot by itself.
func NewMask(at shardclient.Snapshot, frontier hlc.Timestamp) Mask {
	return Mask{shards: at.Shards, frontier: frontier, snapshot: max(at.Time, frontier)}
}

func (m Mask) fate(key schema.Key) growing.Fate {
	return m.shards[key.Shard(len(m.shards))].Fate(key, m.frontier, m.snapshot)
}

// Changed reports whether a key was written or deleted between the frontier and the snapshot.
func (m Mask) Changed(key schema.Key) bool { return m.fate(key).Changed }

// Intact returns an error unless the replication streams have held everything above the
// frontier all along. Floors only rise, so one check after the last use will do.
func (m Mask) Intact() error {
	for _, shard := range m.shards {
		if floor, _ := shard.Bounds(); floor > m.frontier {
			return errViewTooOld
		}
	}
	return nil
}

// expectedKeys is how many sealed hits have their fates prefetched. A usual search has fewer.
const expectedKeys = 16

// expect prepares to look up the first of some hits.
func (m Mask) expect(hits []read.Hit) {
	for i := range hits[:min(len(hits), expectedKeys)] {
		key := hits[i].Key
		m.shards[key.Shard(len(m.shards))].Expect(key)
	}
}
