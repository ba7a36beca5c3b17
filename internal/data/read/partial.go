package read

import (
	"cmp"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Partial runs a Collector over one part of the rows, such as a query node's regions or a shard's
// growing segment. A source may pass over any row that Admits or Keeps turns down, and must
// offer all the others that are visible and pass the filter. The zero value is ready for Reset.
type Partial struct {
	collector Collector
	count     int64
	hits      []Hit // fewer than twice the limit, unordered
	full      bool  // the limit of hits are no worse than worst
	worst     Hit
}

// Reset empties p for another read. It keeps p's memory, unless that is far more than the limit needs.
func (p *Partial) Reset(c Collector) {
	if cap(p.hits) > 16*max(c.Limit, 1) {
		p.hits = nil
	}
	clear(p.hits[:cap(p.hits)])
	*p = Partial{collector: c, hits: p.hits[:0]}
}

// prunes reports whether a row that is worse than p.worst is of no use.
func (p *Partial) prunes() bool { return p.full && !p.collector.Aggregates() }

// Admits reports whether a row at that distance could matter, so that a source
// can pass over most rows before it looks at anything else.
func (p *Partial) Admits(distance float32) bool { return !p.prunes() || distance <= p.worst.Distance }

// Keeps reports whether a row with that distance and key matters.
func (p *Partial) Keeps(distance float32, key schema.Key) bool {
	return !p.prunes() || p.beatsWorst(distance, key)
}

func (p *Partial) beatsWorst(distance float32, key schema.Key) bool {
	if c := cmp.Compare(distance, p.worst.Distance); c != 0 {
		return c < 0
	}
	return key.Compare(p.worst.Key) < 0
}

// Last returns a hit than which no worse row matters, once enough have been offered to know one.
func (p *Partial) Last() (last Hit, known bool) { return p.worst, p.prunes() }

// NeedsRows reports whether the collector looks at the rows at all. If not, a source can call Add
// in place of Offer, and need not even list the rows.
func (p *Partial) NeedsRows() bool { return p.collector.Limit > 0 }

// Add takes so many rows without looking at them. See NeedsRows.
func (p *Partial) Add(rows int64) { p.count += rows }

// Offer takes one row.
func (p *Partial) Offer(hit Hit) {
	p.count++
	limit := p.collector.Limit
	if limit == 0 || p.full && !p.beatsWorst(hit.Distance, hit.Key) {
		return
	}
	p.hits = append(p.hits, hit)
	if len(p.hits) == 2*limit {
		p.full, p.worst = true, p.Hits()[limit-1]
	}
}

// Hits returns the hits kept so far, best first.
func (p *Partial) Hits() []Hit {
	slices.SortFunc(p.hits, Compare)
	p.hits = p.hits[:min(len(p.hits), p.collector.Limit)]
	return p.hits
}

// Result returns what has been collected. It shares p's memory.
func (p *Partial) Result() Result {
	result := Result{Hits: p.Hits()}
	if p.collector.Count {
		result.Count = p.count
	}
	return result
}
