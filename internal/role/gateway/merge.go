package gateway

import (
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// mask hides the rows that a read at one snapshot over one frontier must not
// return: sealed rows whose keys changed in between, and any row deleted since.
type mask struct {
	shards             []*growing.Segment
	frontier, snapshot hlc.Timestamp
	// token is the snapshot, or the latest delete after it that hid a row.
	token hlc.Timestamp
}

func newMask(v *heldView, at shardclient.Snapshot) mask {
	// A view that has overtaken the snapshot is a fresher snapshot by itself.
	return mask{shards: at.Shards, frontier: v.Frontier, snapshot: max(at.Time, v.Frontier)}
}

func (m *mask) fate(key schema.Key) growing.Fate {
	return m.shards[key.Shard(len(m.shards))].Fate(key, m.frontier, m.snapshot)
}

func (m *mask) hides(key schema.Key, sealed bool) bool {
	fate := m.fate(key)
	m.token = max(m.token, fate.Takedown)
	return fate.Takedown != 0 || sealed && fate.Changed
}

// intact returns an error unless the feeds have held everything above the
// frontier all along. Floors only rise, so one check after the last use will do.
func (m *mask) intact() error {
	for _, shard := range m.shards {
		if floor, _ := shard.Bounds(); floor > m.frontier {
			return errViewTooOld
		}
	}
	return nil
}

// findings are the results of one round of asking both sides.
type findings struct {
	sealed sealedAnswer
	grown  []read.Result
	asked  read.Collector // what each result was asked for
}

// merge returns what a collector makes of the rows that the mask lets through.
func (f *findings) merge(c read.Collector, m *mask) read.Merged {
	parts := append(append(make([]read.Result, 0, 16), f.sealed.results...), f.grown...)
	return c.Merge(f.asked, parts, func(part int, key schema.Key) bool { return m.hides(key, part < len(f.sealed.results)) })
}
