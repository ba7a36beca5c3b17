package rabitq

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

const (
	// minPending is the fewest new rows for which the scan stops to tighten the limit.
	minPending = 384
	// maxPending bounds the pending rows when the limit rules few out, as among near-duplicates.
	maxPending = 8192
	// maxUnsettledBytes is how much is scanned before every pending row is reranked. It is more than an
	// ordinary search scans, since the rows that wait until the end meet the tightest limit.
	maxUnsettledBytes = 4 << 20
	// rerankChunk is how many records are fetched together, so that their cache misses overlap.
	rerankChunk = 48
)

// pending holds the rows that their short codes could not rule out. A rerank costs as much as
// scanning fifty rows, so it is put off: the rows with the least bounds go first, and the limit
// that they set rules out many of the others before their records are read.
type pending struct {
	bounds []float32
	places []uint32 // in their cells, one for each bound
	probes []uint32 // likewise
	chosen []uint32
	due    int // the number of rows at which to tighten the limit
	bytes  int // scanned since the list was last empty
}

func (l *pending) truncate(n int) {
	l.bounds, l.places, l.probes = l.bounds[:n], l.places[:n], l.probes[:n]
}

func (l *pending) reset() {
	l.truncate(0)
	l.due, l.bytes = minPending, 0
}

// below returns the positions of the rows whose bounds are less than limit.
func (l *pending) below(limit float32) []uint32 {
	bounds := l.padded()
	l.chosen = vector.Resize(l.chosen, len(bounds))
	return l.chosen[:kernel.Below(l.chosen, bounds, limit)]
}

// padded returns the bounds in whole lanes.
func (l *pending) padded() []float32 {
	bounds := kernel.PadLanes(l.bounds)
	l.bounds = bounds[:len(l.bounds)]
	return bounds
}

// keepBelow drops the rows whose bounds are not less than limit.
func (l *pending) keepBelow(limit float32) {
	kept := l.below(limit)
	for to, from := range kept {
		l.bounds[to], l.places[to], l.probes[to] = l.bounds[from], l.places[from], l.probes[from]
	}
	l.truncate(len(kept))
}

// scanBatch scans some blocks that begin at a place in a probe's cell, and adds the rows that are
// within the limit to the pending ones.
func (s *Searcher) scanBatch(probe, first int, blocks, ahead []*byte) {
	l, p := &s.scanner.pending, &s.probes[probe]
	n, spare := len(l.bounds), s.scanner.spare
	bounds, places, probes := slices.Grow(l.bounds, batchRows), slices.Grow(l.places, batchRows), slices.Grow(l.probes, batchRows)
	bounds, places, probes = bounds[:n+batchRows], places[:n+batchRows], probes[:n+batchRows]
	// While a guess is the only limit, the kernel can make the stricter test itself.
	estimate, inKernel := s.scanner.estimate, float32(0)
	if s.best.limit == s.best.ceiling {
		estimate.Intercept += spare
		inKernel = spare
	}
	end := n + kernel.SelectBlocks(bounds[n:], places[n:], blocks, ahead, s.scanner.table.entries, 0, estimate, s.best.limit, uint32(first))
	for i := n; i < end; i++ {
		// The last block's spare lanes hold stale codes, or rows that are being added.
		place, bound := int(places[i]), bounds[i]
		if place >= p.rows || !p.includes(place) {
			continue
		}
		if spare > 0 {
			scale := kernel.BlockNorm(blocks[(place-first)/kernel.Lanes], place%kernel.Lanes)
			bound -= inKernel * scale
			if bound+spare*scale > s.best.ceiling {
				continue
			}
		}
		bounds[n], places[n], probes[n] = bound, uint32(place), uint32(probe)
		n++
	}
	l.bounds, l.places, l.probes = bounds[:n], places[:n], probes[:n]
}

// rerankIfDue is called after scanning so many more bytes. It tightens the limit whenever
// the pending rows have doubled.
func (s *Searcher) rerankIfDue(bytes int) {
	l := &s.scanner.pending
	l.bytes += bytes
	switch {
	case l.bytes >= maxUnsettledBytes || len(l.bounds) >= maxPending:
		s.rerankPending()
	case len(l.bounds) >= l.due:
		s.rerankLeast(2 * s.best.k)
		l.due = 2*len(l.bounds) + minPending
	}
}

// rerankPending reranks every pending row that stays within the limit, the likeliest first.
func (s *Searcher) rerankPending() {
	l := &s.scanner.pending
	for n := 2 * s.best.k; len(l.bounds) > 0; n *= 4 {
		s.rerankLeast(n)
	}
	s.rerankWaiting()
	l.reset()
}

// rerankLeast reranks about n of the pending rows, those with the least bounds.
func (s *Searcher) rerankLeast(n int) {
	l := &s.scanner.pending
	for chunk := range slices.Chunk(l.below(kernel.Cutoff(l.padded(), n, n/2)), rerankChunk) {
		for _, i := range chunk {
			if l.bounds[i] < s.best.limit {
				s.queue(&s.probes[l.probes[i]], int(l.places[i]), l.bounds[i])
			}
			l.bounds[i] = infinity
		}
		s.rerankWaiting()
	}
	l.keepBelow(s.best.limit)
}
