package shard

import (
	"github.com/parcelbright/tidewater/internal/growing"
	"github.com/parcelbright/tidewater/internal/protocol"
)

// Backlog describes the writes in a replica's segment above ask.After.
func Backlog(segment *growing.Segment, ask protocol.AskBacklog) (b protocol.Backlog, err error) {
	_, b.Newest = segment.Bounds()
	changes, err := segment.Changes(ask.After, b.Newest)
	for _, c := range changes {
		// A write that changed nothing must be sealed too, or the log could never be trimmed past it.
		b.Changes += max(1, c.Rows.Len()+len(c.Deletes))
		if b.Bytes += c.Size(); b.Cut == 0 && ask.Budget > 0 && b.Bytes >= ask.Budget {
			b.Cut = c.Time
		}
	}
	return b, err
}

// Crowded reports whether a replica holds enough of its limit that handoff should no longer
// wait for anything slow. The rest of the limit must last until the floor has risen.
func Crowded(segment *growing.Segment, maxBacklog int) bool { return segment.Size() > maxBacklog/4 }
