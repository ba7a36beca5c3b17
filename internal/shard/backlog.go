package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/schema"
)

// Backlog describes the writes in a replica's segment above ask.After.
func Backlog(segment *growing.Segment, ask protocol.AskBacklog) (b protocol.Backlog, err error) {
	_, b.Newest = segment.Bounds()
	changes, err := segment.Changes(ask.After, b.Newest)
	deletes := false
	for _, c := range changes {
		deletes = deletes || len(c.Deletes) > 0
		// A write that changed nothing must be sealed too, or the log could never be trimmed past it.
		b.Changes += max(1, c.Rows.Len()+len(c.Deletes))
		if b.Bytes += c.Size(); b.Cut == 0 && ask.Budget > 0 && b.Bytes >= ask.Budget {
			b.Cut = c.Time
		}
	}
	b.NetBytes = b.Bytes
	if deletes && ask.NetLimit > 0 {
		if net := netBytes(changes, ask.NetLimit); net <= ask.NetLimit {
			b.NetBytes = net
		}
	}
	return b, err
}

// netBytes adds up the last change of each key, and stops soon after it passes limit.
func netBytes(changes []*growing.Change, limit int) (bytes int) {
	seen := map[schema.Key]bool{}
	count := func(row schema.Row) {
		if !seen[row.Key] {
			seen[row.Key] = true
			bytes += row.Size()
		}
	}
	for _, c := range slices.Backward(changes) {
		for i := range c.Rows.Len() {
			count(c.Rows.Row(i))
		}
		for _, key := range c.Deletes {
			count(schema.Row{Key: key})
		}
		if bytes > limit {
			break
		}
	}
	return bytes
}

// Crowded reports whether a replica holds enough of its limit that handoff should no longer
// wait for anything slow. The rest of the limit must last until the floor has risen.
func Crowded(segment *growing.Segment, maxBacklog int) bool { return segment.Size() > maxBacklog/4 }
