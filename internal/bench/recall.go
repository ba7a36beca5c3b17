package bench

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// scanBlock rows of 128 dimensions fit the first-level cache, where they stay
// while every sample is compared with them.
const scanBlock = 64

// sample keeps evenly spaced queries for scoring after the run.
func (r *run) sample(e *exchange, number uint64) {
	every := max(1, uint64(r.load.Rate*r.load.Duration.Seconds())/uint64(r.load.RecallSamples))
	if number%every == 0 {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.samples = append(r.samples, e)
	}
}

// scoreRecall compares each sample with the rows that were live for it. One
// pass regenerates the catalogue for all samples, and it runs after the window
// so as to take no processor time from the server.
func (r *run) scoreRecall(ctx context.Context) error {
	r.report(Scoring, nil, "%d queries against %d rows", len(r.samples), r.ledger.rowCount.Load())
	scans := make([]*scan, runtime.GOMAXPROCS(0))
	var (
		workers sync.WaitGroup
		claimed atomic.Uint32
	)
	for i := range scans {
		scans[i] = newScan(r)
		workers.Go(func() {
			for ctx.Err() == nil && scans[i].block(claimed.Add(scanBlock)-scanBlock) {
			}
		})
	}
	workers.Wait()
	for i, e := range r.samples {
		var truth nearest
		for _, s := range scans {
			for _, distance := range s.nearest[i] {
				truth.offer(distance, r.load.K)
			}
		}
		e.recall = r.recall(e, truth)
	}
	return ctx.Err()
}

// recall returns the share of the true nearest rows that an answer holds.
// truth covers the rows that were surely live. A row whose write raced with the
// query joins them only if it was returned, since either choice was right.
func (r *run) recall(e *exchange, truth nearest) float64 {
	returned := make(map[uint32]float32)
	for i := range e.ids {
		if n, distance, ok := r.identify(e, i); ok {
			returned[n] = distance
		}
	}
	for n, distance := range returned {
		if !r.ledger.surelyLive(e.horizon, n) {
			truth.offer(distance, r.load.K)
		}
	}
	if len(truth) == 0 {
		return 1
	}
	// A tie with the last true neighbour, up to rounding, is as good as that neighbour.
	last := float64(truth[len(truth)-1])
	hits := 0
	for _, distance := range returned {
		if float64(distance) <= last+1e-5*math.Abs(last) {
			hits++
		}
	}
	return min(1, float64(hits)/float64(len(truth)))
}

// nearest holds the smallest distances so far, in order.
type nearest []float32

func (n nearest) admits(distance float32, k int) bool { return len(n) < k || distance < n[k-1] }

func (n *nearest) offer(distance float32, k int) {
	if n.admits(distance, k) {
		i, _ := slices.BinarySearchFunc(*n, distance, cmp.Compare)
		*n = slices.Insert((*n)[:min(len(*n), k-1)], i, distance)
	}
}

// A scan is one goroutine's share of the brute force.
type scan struct {
	*run
	nearest   []nearest // by sample
	numbers   []uint32  // of the block's rows
	vectors   []float32
	distances [scanBlock]float32
}

func newScan(r *run) *scan { return &scan{run: r, nearest: make([]nearest, len(r.samples))} }

// block scans the rows from first on, and reports whether there were any.
func (s *scan) block(first uint32) bool {
	end := min(first+scanBlock, s.ledger.rowCount.Load())
	s.numbers, s.vectors = s.numbers[:0], s.vectors[:0]
	for n := first; n < end; n++ {
		if s.ledger.end(n) != longSettled {
			s.numbers, s.vectors = append(s.numbers, n), s.source.AppendRow(s.vectors, uint64(n))
		}
	}
	k, distances := s.load.K, s.distances[:len(s.numbers)]
	for i, e := range s.samples {
		s.config.Catalogue.Metric.Distances(distances, e.query, s.vectors)
		for j, distance := range distances {
			if s.nearest[i].admits(distance, k) && s.ledger.surelyLive(e.horizon, s.numbers[j]) {
				s.nearest[i].offer(distance, k)
			}
		}
	}
	return first < end
}
