package postings

import (
	"iter"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// Part is an index, and those of its rows that a read may see.
type Part struct {
	Index
	Visible RowSet
}

// partRun is a run, and the position of its Part.
type partRun struct {
	*run
	part int
}

// batchLookups is how many lookups of a term in a run keep their cache lines until they are read.
const batchLookups = 1024

// batches yields the runs that may have visible rows, some at a time, ready for some terms to be found in them.
// Each lookup is a chain of cache misses, and taking one link of all the chains at a time lets the misses overlap.
func batches(parts []Part, terms []Term) iter.Seq[[]partRun] {
	return func(yield func([]partRun) bool) {
		runs := make([]partRun, 0, 4*len(parts))
		for i, p := range parts {
			for _, r := range p.runs {
				runs = append(runs, partRun{r, i})
			}
		}
		for batch := range slices.Chunk(runs, max(1, batchLookups/max(1, len(terms)))) {
			for _, r := range batch {
				kernel.PrefetchValue(r.run)
			}
			batch = slices.DeleteFunc(batch, func(r partRun) bool {
				visible := &parts[r.part].Visible
				return r.end() <= visible.Base || r.first >= visible.End()
			})
			prefetchEntries(batch, terms)
			if !yield(batch) {
				return
			}
		}
	}
}

func prefetchEntries(runs []partRun, terms []Term) {
	if len(terms) > batchLookups {
		return
	}
	for _, t := range terms {
		for _, r := range runs {
			kernel.PrefetchValue(&r.buckets[r.bucket(t)])
		}
	}
	for _, t := range terms {
		for _, r := range runs {
			bucket := r.bucket(t)
			kernel.Prefetch(r.entries[r.buckets[bucket] : r.buckets[bucket+1]+1])
		}
	}
}
