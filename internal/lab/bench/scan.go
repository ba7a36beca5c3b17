package bench

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// The sketches of scanBlock rows fit the first-level cache, where they stay
// while every sample is compared with them.
const scanBlock = 128

// bruteForce regenerates the part's rows in one pass for all the samples.
func (r *run) bruteForce(ctx context.Context, samples []*exchange) []evidence {
	sketcher, bounds := newSketcher(r.config.Catalogue.Metric, r.source), make([]bound, len(samples))
	for i, e := range samples {
		bounds[i] = sketcher.ofQuery(e.query)
	}
	var (
		workers, teller sync.WaitGroup
		claimed         atomic.Uint32
	)
	scans := make([]*scan, runtime.GOMAXPROCS(0))
	for i := range scans {
		scans[i] = &scan{run: r, sketcher: sketcher, samples: samples, bounds: bounds, nearest: make([]nearest, len(samples)), groups: make([]nearestGroups, len(samples))}
		workers.Go(func() {
			for ctx.Err() == nil && scans[i].block(claimed.Add(scanBlock)-scanBlock) {
			}
		})
	}
	scanning, done := context.WithCancel(ctx)
	teller.Go(func() {
		for wait.Sleep(scanning, remindEvery) == nil {
			r.report(Scoring, nil, "%d of %d rows", claimed.Load(), r.ledger.rowCount.Load())
		}
	})
	workers.Wait()
	done()
	teller.Wait()
	found := make([]evidence, len(samples))
	for i, e := range samples {
		found[i] = r.returned(e)
		for _, s := range scans {
			found[i].Nearest.merge(s.nearest[i], e.k)
			found[i].Groups.merge(s.groups[i], e.k)
		}
	}
	return found
}

// A scan is one goroutine's share of the brute force.
type scan struct {
	*run
	sketcher *sketcher
	samples  []*exchange
	bounds   []bound         // by sample
	nearest  []nearest       // by sample
	groups   []nearestGroups // by sample

	numbers  []uint32 // of the block's rows
	vectors  []float32
	fields   [scanBlock]workload.Fields
	sketches [sketchSize * scanBlock]float32 // a column for each row
}

// block scans the rows from first on, and reports whether there were any.
func (s *scan) block(first uint32) bool {
	end := min(first+scanBlock, s.ledger.rowCount.Load())
	s.generate(first, end)
	var (
		least  [scanBlock]float32
		places [scanBlock]uint32
	)
	for i := range s.samples {
		b, limit := &s.bounds[i], float32(math.Inf(1))
		if n := s.nearest[i]; len(n) == s.samples[i].k {
			limit = n[len(n)-1] - b.base
		}
		kernel.Combine(least[:], s.sketches[:], s.sketcher.every[:sketchSize], b.weights[:])
		for _, j := range places[:kernel.Below(places[:], least[:], limit)] {
			if int(j) < len(s.numbers) {
				s.measure(i, int(j))
			}
		}
	}
	return first < end
}

// generate makes the rows that may have been live at some time in the run.
func (s *scan) generate(first, end uint32) {
	s.numbers, s.vectors = s.numbers[:0], s.vectors[:0]
	for n := first; n < end; n++ {
		if s.ledger.end(n) == longSettled {
			continue
		}
		start := len(s.vectors)
		s.vectors = s.source.AppendRow(s.vectors, uint64(n))
		for i, x := range s.sketcher.ofRow(s.vectors[start:]) {
			s.sketches[i*scanBlock+len(s.numbers)] = x
		}
		s.fields[len(s.numbers)] = s.attrs.fields(n, s.vectors[start:])
		s.numbers = append(s.numbers, n)
	}
}

// measure offers the block's row j to sample i.
func (s *scan) measure(i, j int) {
	e, n := s.samples[i], s.numbers[j]
	if !e.filter.Match(s.fields[j]) {
		return
	}
	v := s.vectors[j*len(e.query):][:len(e.query)]
	distance := s.config.Catalogue.Metric.Distance(e.query, v)
	switch {
	case !s.nearest[i].admits(distance, e.k) || !s.ledger.surelyLive(e.horizon, n):
	case e.grouping.Set:
		s.groups[i].offer(s.fields[j][e.grouping.Field], distance, e.k)
		s.nearest[i] = s.groups[i].distances()
	default:
		s.nearest[i].offer(distance, e.k)
	}
}
