package serving

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A replica that was paused or cut off skips the writes that were sealed meanwhile. Its iterators' pages
// then learn of the deletes among those from the record of takedowns, which has only the keys' digests.

const (
	maxMissedDeletes = 1 << 14               // in one gap
	maxGaps          = 64                    // of one pin
	gapBytes         = 40 * maxMissedDeletes // about the most memory that one takes
	// maxRereads is how often a page is read again without the deleted rows that it has met.
	maxRereads = 32
	// recordTimeout bounds the reading of the record, since another replica may be able to serve the page.
	recordTimeout = 2 * time.Second
)

// gap is a part of a shard's log, after a pin's snapshots, that its mirror skipped.
type gap struct {
	shard int
	takedown.Interval
	deleted atomic.Pointer[map[takedown.Digest]bool] // nil until load has succeeded
}

// load reports whether all of the gap's deletes are known.
func (g *gap) load(ctx context.Context, record takedown.Record) bool {
	if g.deleted.Load() != nil {
		return true
	}
	deleted := map[takedown.Digest]bool{}
	unrecorded, err := record.ScanShard(ctx, g.shard, g.Interval, func(entries []takedown.Entry) error {
		if len(deleted)+len(entries) > maxMissedDeletes {
			return failure.TooLarge
		}
		for _, e := range entries {
			deleted[e.Key] = true
		}
		return nil
	})
	if err != nil || len(unrecorded) > 0 {
		return false
	}
	g.deleted.Store(&deleted)
	return true
}

// answerAcrossGaps answers a page without the rows that were deleted in some gaps. If it cannot, it fails as if there were no pin.
func (c *Collection) answerAcrossGaps(ctx context.Context, v *heldView, shards []*growing.Segment, gaps []*gap, q Query) (Answer, error) {
	brief, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	lost, record := errSnapshotGone(q.pinned, failure.NotPinned), takedown.NewRecord(c.host.Store, uint64(c.Def().ID))
	usesUnlistedRows := slices.ContainsFunc(q.Requests, func(r read.Request) bool { return r.Aggregates() || r.Page != nil })
	for _, g := range gaps {
		if !g.load(brief, record) || usesUnlistedRows && len(*g.deleted.Load()) > 0 {
			return Answer{}, lost
		}
	}
	q.Requests = slices.Clone(q.Requests)
	for range maxRereads {
		answer, err := c.answerFrom(ctx, v, reader.SnapshotAt(q.pinned, shards...), q)
		if fanout.Retryable(err) {
			break // The query nodes may have let the view go meanwhile.
		}
		if err != nil || !c.excludeDeleted(q.Requests, answer.Results, gaps) {
			return answer, err
		}
	}
	return Answer{}, lost
}

// excludeDeleted has each request leave out those of its hits that were deleted in a gap, and reports whether there were any.
func (c *Collection) excludeDeleted(requests []read.Request, results []read.Result, gaps []*gap) (found bool) {
	for i := range results {
		var deleted []schema.Key
		for _, hit := range results[i].Hits {
			digest := takedown.DigestOf(hit.Key)
			if slices.ContainsFunc(gaps, func(g *gap) bool { return (*g.deleted.Load())[digest] }) {
				deleted = append(deleted, hit.Key)
			}
		}
		if len(deleted) > 0 {
			slices.SortFunc(deleted, schema.Key.Compare)
			requests[i].Filter = requests[i].Filter.And((*filter.Expr)(nil).Among(&c.Def().Schema, deleted).Not())
			found = true
		}
	}
	return found
}
