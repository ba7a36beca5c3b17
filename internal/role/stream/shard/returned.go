package shard

import (
	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A delete that comes from a log which a forced recovery replaced has the effect that it would have had at its own time.
// A later listing of its key outlives it. A later edit does not, since that would have found the key taken down.

// notesEdits reports whether every node can read a record that tells edits from listings.
func (l *leader) notesEdits() bool {
	return l.Allows != nil && l.Allows(compat.Attributed)
}

// dateListings puts a write's time in its rows, if their collection keeps that. Unlike the record, they have it for as long as they live.
func (x *write) dateListings() {
	if x.listedAtAttr != 0 {
		x.Rows.SetAttr(int(x.listedAtAttr), schema.Value{Type: schema.Int64, Int: int64(x.Time)})
	}
}

// knowsListings reports whether the record's answer and the log together reach the next write.
func (c *lateCheck) knowsListings(a *protocol.Attempt) bool {
	if recorded := c.coverage(insertedKeys); recorded.Read && len(c.past.Listed) == len(a.Write.Deletes) {
		if _, _, ok := c.leader.changesAfter(recorded.Through, c.entry); ok {
			return true
		}
	}
	c.need(insertedKeys, c.leader.newest)
	return false
}

// spareRelisted skips the keys of w that have been listed after since, or may have been in a gap of the record.
// It follows knowsListings, and returns the work done.
func (c *lateCheck) spareRelisted(w *write, since hlc.Timestamp) (work int) {
	recorded, spared := c.past.OfWritten, make(map[schema.Key]bool, len(w.Deletes))
	for i, key := range w.Deletes {
		_, written := c.find(insertedKeys, key.Hash(), since)
		spared[key] = c.past.Listed[i] > since || recorded.Lost > since && (written || c.mark(insertedKeys) > since)
	}
	later, work, _ := c.leader.changesAfter(recorded.Through, c.entry)
	for _, change := range later {
		if change.Edit || change.Time <= since {
			continue
		}
		for _, key := range change.Rows.Keys {
			if _, named := spared[key]; named {
				spared[key] = true
			}
		}
	}
	w.Write, w.skipped = partition(&w.Write, func(key schema.Key) bool { return !spared[key] })
	return work + len(spared)
}
