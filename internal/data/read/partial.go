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
	terms     TermCounts
	hits      []Hit // fewer than twice the limit, unordered
	full      bool  // the limit of hits are no worse than worst
	worst     Hit
	fields    *fieldState // nil unless the collector reads the rows' fields
}

// fieldState is what a Partial keeps for an Order or for Facets.
type fieldState struct {
	buckets  bucketSet
	sortKey  []byte // scratch
	keyBytes int    // at least those of the hits' Values
	err      error
}

// Reset empties p for another read. It keeps p's memory, unless that is far more than the limit needs.
func (p *Partial) Reset(c Collector) {
	if cap(p.hits) > 16*max(c.Limit, 1) {
		p.hits = nil
	}
	clear(p.hits[:cap(p.hits)])
	*p = Partial{collector: c, hits: p.hits[:0]}
	if c.Order != nil || c.Facets != nil {
		p.fields = new(fieldState)
	}
}

// prunes reports whether a row whose distance and key are worse than those of p.worst is of no use.
func (p *Partial) prunes() bool { return p.full && !p.collector.Count && p.fields == nil }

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
func (p *Partial) NeedsRows() bool { return p.collector.Limit > 0 || p.fields != nil }

// NeedsAttrs reports whether the collector reads the rows' fields. If so, a source must call OfferWithAttrs in place of Offer.
func (p *Partial) NeedsAttrs() bool { return p.fields != nil }

// Add takes so many rows without looking at them. See NeedsRows.
func (p *Partial) Add(rows int64) { p.count += rows }

// AddTerms takes the counts of some rows' terms.
func (p *Partial) AddTerms(counts TermCounts) { p.terms.Add(counts) }

// Offer takes one row.
func (p *Partial) Offer(hit Hit) {
	p.count++
	if p.collector.Limit == 0 || p.full && !p.beatsWorst(hit.Distance, hit.Key) {
		return
	}
	if after := p.collector.After; after == nil || after.admits(&hit) {
		p.keep(&hit)
	}
}

// OfferWithAttrs takes one row with its attributes, which the hit itself has only if they are wanted.
func (p *Partial) OfferWithAttrs(hit Hit, attrs []byte) {
	p.count++
	c, f := &p.collector, p.fields
	if f.err == nil && c.Facets != nil {
		f.err = f.buckets.addRow(c.Facets, hit.Key, attrs)
	}
	if f.err != nil || c.Limit == 0 {
		return
	}
	if c.Order != nil {
		f.sortKey = c.Order.appendKey(f.sortKey[:0], hit.Key, attrs)
	}
	worst := &p.worst
	if p.full && (string(f.sortKey) > worst.Values || string(f.sortKey) == worst.Values && hit.Key.Compare(worst.Key) > 0) {
		return
	}
	hit.Values = string(f.sortKey)
	p.keep(&hit)
	f.keyBytes += len(hit.Values)
	if f.keyBytes > 2*maxCollectedBytes {
		p.recountKeys()
	}
}

// recountKeys drops the hits beyond the limit, and fails the read if the rest have too long sort keys.
func (p *Partial) recountKeys() {
	f, hits := p.fields, p.Hits()
	clear(hits[len(hits):cap(hits)])
	f.keyBytes = 0
	for i := range hits {
		f.keyBytes += len(hits[i].Values)
	}
	if f.keyBytes > maxCollectedBytes {
		f.err = errValuesTooLong
	}
}

// Err says why the result must not be used: it would have taken too much memory.
func (p *Partial) Err() error {
	if p.fields == nil {
		return nil
	}
	return p.fields.err
}

func (p *Partial) keep(hit *Hit) {
	limit := p.collector.Limit
	p.hits = append(p.hits, *hit)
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
	result := Result{Hits: p.Hits(), Terms: p.terms}
	if p.collector.Count {
		result.Count = p.count
	}
	if p.fields != nil {
		result.Buckets = p.fields.buckets.list
	}
	return result
}
