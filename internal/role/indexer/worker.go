package indexer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Worker runs jobs against an object store. It is safe for concurrent use.
type Worker struct {
	// Lender may be nil, and then jobs read nothing but the store.
	Lender Lender
	// Offer, unless nil, is given the result of a seal job that has a ticket, as soon as the store offers its delta.
	Offer   func(ticket string, result protocol.Sealed)
	store   blob.Store
	atlases *cellmap.Cache
	fetcher *segment.Fetcher
}

// NewWorker returns a worker with a cold cache.
func NewWorker(store blob.Store) *Worker {
	return &Worker{store: store, atlases: cellmap.NewCache(store), fetcher: segment.NewFetcher(store)}
}

// Merge writes one delta in place of several. It leaves out the rows that died
// among them, and the sections of regions that are gone.
func (w *Worker) Merge(ctx context.Context, job protocol.MergeJob) (view.Delta, error) {
	changed, sections, err := segment.MergeDeltas(ctx, w.store, job.Regions, job.Deltas)
	if err != nil {
		return view.Delta{}, err
	}
	delta := view.Delta{After: job.Deltas[0].After}
	for _, d := range job.Deltas {
		delta.Through, delta.Tier = d.Through, max(delta.Tier, d.Tier+1)
		delta.Earliest = cmp.Or(delta.Earliest, d.Earliest)
	}
	delta, sections = layOutDelta(job.Job, delta, job.Regions, changed, sections)
	return delta, segment.WriteDelta(ctx, w.store, delta.File, changed, sections)
}

// layOutDelta returns a delta with its file and size, and the sections to store.
// It reorders them, so that a query node can read most of its own in a few ranges.
func layOutDelta(job protocol.Job, delta view.Delta, regions []view.Region, changed []segment.Changed, sections []segment.Section) (view.Delta, []segment.Section) {
	owners := make(map[view.RegionID]string, len(regions))
	for _, r := range regions {
		for _, owner := range slices.Sorted(slices.Values(r.Owners)) {
			owners[r.ID] += string(owner)
		}
	}
	sections = slices.DeleteFunc(sections, func(s segment.Section) bool { return s.Len() == 0 })
	slices.SortStableFunc(sections, func(a, b segment.Section) int { return strings.Compare(owners[a.Region], owners[b.Region]) })
	delta.File = job.Prefix + ".delta"
	for _, c := range changed {
		delta.Bytes += len(c.Key.Str) + 8
		delta.Earliest = min(cmp.Or(delta.Earliest, c.Time), c.Time)
	}
	for i := range sections {
		sections[i].Precision = job.Precision
		delta.Bytes += sections[i].Size()
	}
	return delta, sections
}
