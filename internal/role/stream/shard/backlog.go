package shard

import (
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Backlog describes the writes in a replica's segment above ask.After.
func Backlog(segment *growing.Segment, ask protocol.AskBacklog) (b protocol.Backlog, err error) {
	_, b.Newest = segment.Bounds()
	changes, err := segment.Changes(ask.After, b.Newest)
	deletes := false
	for _, c := range changes {
		deletes = deletes || len(c.Deletes) > 0
		// A write that changed nothing must be sealed too, or the log could never be trimmed past it.
		b.Changes += max(1, c.Rows.Len()+len(c.Deletes), len(c.Bans))
		b.Add(c.Time, c.Size(), ask.Budget)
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

// Unsealed deletes have a limit of their own, so that a backlog of inserts never stops a takedown. As
// they pass it, only smaller and smaller deletes are taken. Sizes are those of schema.Write.DeleteMemory.
const (
	// leastDeleteLimit applies even to a shard that may hold no inserts.
	leastDeleteLimit = 64 << 20
	// A delete of up to mediumDelete is taken until the backlog is half as much again as
	// the limit. That is 4,096 integer keys, or one key of the greatest length.
	mediumDelete = 128 << 10
	// A delete of up to smallDelete is always taken. That is 64 integer keys.
	smallDelete = 2 << 10
)

func deleteLimit(maxBacklog int) int { return max(leastDeleteLimit, maxBacklog/2) }

// largestDelete returns the size of the largest delete that the backlog has room for.
func (l *leader) largestDelete() int {
	held, limit := l.segment.DeleteMemory()+l.proposedDeletes, deleteLimit(l.MaxBacklog)
	switch {
	case held <= limit:
		return math.MaxInt
	case held <= limit+limit/2:
		return mediumDelete
	}
	return smallDelete
}

// roomForDeletes reports whether the backlog has room for an attempt's deletes. A dry run adds nothing to it.
func (l *leader) roomForDeletes(a *protocol.Attempt) bool {
	largest := l.largestDelete()
	return largest == math.MaxInt || a.Guard.DryRun || a.Write.DeleteMemory()+ban.Size(a.Bans) <= largest
}

// RefusingLargeDeletes reports whether this replica leads, and holds too many unsealed deletes to take a large one.
func (r *Replica) RefusingLargeDeletes() bool {
	return r.leader != nil && r.leader.largestDelete() < math.MaxInt
}

// Crowded reports whether a replica holds enough of its limit that handoff should no longer
// wait for anything slow. The rest of the limit must last until the floor has risen.
func Crowded(segment *growing.Segment, maxBacklog int) bool {
	return segment.Size() > maxBacklog/4 || segment.DeleteMemory() > deleteLimit(maxBacklog)/2
}
