package rabitq

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// Rows at the same distance are ordered by key, so that the result for one limit is a prefix of the
// result for a larger one. Codes blur such ties, and hold no keys. This file finds the rows that may
// tie, has them scored from disk, and keeps those with the lowest keys. See journal/search/equal-scores.md.

// Rows tells a search what the codes do not hold. A source is a call to Scan, as in Hit.
type Rows interface {
	Key(source int, row uint32) schema.Key
	Fingerprint(source int, row uint32) vector.Fingerprint
}

// thinCopies keeps only the k candidates with the lowest keys among those that have one vector, and marks
// them as copies. It gives every candidate its fingerprint, and leaves the order as it is.
func (l *topK) thinCopies() {
	if l.rows == nil {
		return
	}
	// An entry is a fingerprint above a position in l.candidates.
	l.entries = l.entries[:0]
	for i := range l.candidates {
		c := &l.candidates[i]
		c.fingerprint = l.rows.Fingerprint(int(c.source), c.row)
		l.entries = append(l.entries, uint64(c.fingerprint)<<32|uint64(i))
	}
	slices.Sort(l.entries)
	thinned := false
	for rest := l.entries; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n]>>32 == rest[0]>>32 {
			n++
		}
		if n > 1 {
			l.markCopies(rest[:n])
			thinned = thinned || n > l.k
		}
		rest = rest[n:]
	}
	if thinned {
		l.candidates = slices.DeleteFunc(l.candidates, func(c candidate) bool { return c.surplus })
	}
}

// keyed is a position in topK.candidates, with its row's key.
type keyed struct {
	key      schema.Key
	position uint32
}

// markCopies marks the candidates of some entries as copies, and all but the k with the lowest keys as surplus.
func (l *topK) markCopies(entries []uint64) {
	lowest, full := l.lowest[:0], false
	cut := func() {
		slices.SortFunc(lowest, func(a, b keyed) int { return a.key.Compare(b.key) })
		lowest, full = lowest[:min(len(lowest), l.k)], true
	}
	for _, entry := range entries {
		c := &l.candidates[uint32(entry)]
		c.copy, c.tied, c.surplus = true, true, true
		key := l.rows.Key(int(c.source), c.row)
		if full && key.Compare(lowest[l.k-1].key) > 0 {
			continue
		}
		lowest = append(lowest, keyed{key, uint32(entry)})
		if len(lowest) == 2*l.k {
			cut()
		}
	}
	cut()
	for _, kept := range lowest {
		l.candidates[kept.position].surplus = false
	}
	clear(lowest[:min(cap(lowest), len(entries))]) // The keys point into regions that may be closed.
	l.lowest = lowest
}

// orderTieAt orders by key the sorted candidates that have the same distance as those on both sides of a cut.
func (l *topK) orderTieAt(cut int) {
	all := l.candidates
	if l.rows == nil || all[cut-1].distance != all[cut].distance {
		return
	}
	from, to := cut-1, cut+1
	for from > 0 && all[from-1].distance == all[cut].distance {
		from--
	}
	for to < len(all) && all[to].distance == all[cut].distance {
		to++
	}
	slices.SortFunc(all[from:to], func(a, b candidate) int {
		return l.rows.Key(int(a.source), a.row).Compare(l.rows.Key(int(b.source), b.row))
	})
}

// markCrowds marks the candidates, which are in order, that lie closer together than chance explains. They
// may be different vectors at one distance, as is common when vectors are made of a few small integers.
func (s *Searcher) markCrowds(candidates []candidate) {
	n := min(s.best.k, len(candidates))
	if n <= shortResult {
		return
	}
	// Distances are densest at the far end of a result, so that sets what chance explains.
	density := float32(n-1-n/3) / (candidates[n-1].distance - candidates[n/3].distance)
	end, marked := 0, 0
	for i := range candidates {
		width := 2 * rankSigmas * candidates[i].sigma
		end = max(end, i+1)
		for end < len(candidates) && candidates[end].distance <= candidates[i].distance+width {
			end++
		}
		expected := density * width
		if float32(end-i-1) > 2*expected+5*sqrt(expected) {
			for marked = max(marked, i); marked < end; marked++ {
				candidates[marked].tied = true
			}
		}
	}
}
