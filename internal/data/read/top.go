package read

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Top keeps the best hits offered to it, in the order of Compare.
type Top struct {
	limit int
	hits  []Hit // fewer than twice the limit, unordered
	full  bool  // at least limit hits are no worse than worst
	worst Hit
}

// NewTop returns a Top that keeps limit hits. The limit must be positive.
func NewTop(limit int) Top { return Top{limit: limit} }

// Admits reports whether a hit at that distance could be kept, so that a scan
// can pass over most rows before it looks at anything else.
func (t *Top) Admits(distance float32) bool { return !t.full || distance <= t.worst.Distance }

// Keeps reports whether Offer would keep a hit with that distance and key.
func (t *Top) Keeps(distance float32, key schema.Key) bool {
	return !t.full || cmp.Or(cmp.Compare(distance, t.worst.Distance), key.Compare(t.worst.Key)) < 0
}

// AdmitsKey is Admits for a scan, whose hits are ordered by key alone.
func (t *Top) AdmitsKey(key schema.Key) bool { return !t.full || key.Compare(t.worst.Key) < 0 }

// Last returns a hit than which no worse one can be kept, once enough have been offered to know one.
func (t *Top) Last() (last Hit, full bool) { return t.worst, t.full }

// Offer considers a hit.
func (t *Top) Offer(hit Hit) {
	if !t.Keeps(hit.Distance, hit.Key) {
		return
	}
	if t.hits = append(t.hits, hit); len(t.hits) == 2*t.limit {
		t.full, t.worst = true, t.Hits()[t.limit-1]
	}
}

// Hits returns the hits kept so far, best first.
func (t *Top) Hits() []Hit {
	slices.SortFunc(t.hits, Compare)
	t.hits = t.hits[:min(len(t.hits), t.limit)]
	return t.hits
}

// Reset empties t and gives it a new limit. It keeps t's memory, unless that is
// far more than the limit needs.
func (t *Top) Reset(limit int) {
	if cap(t.hits) > 16*limit {
		t.hits = nil
	}
	clear(t.hits[:cap(t.hits)])
	*t = Top{limit: limit, hits: t.hits[:0]}
}
