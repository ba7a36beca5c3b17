package main

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/index/recall"
)

// rareShare is the share of the traffic that all the sorts but the common one have together.
const rareShare = 0.1

// firstRound returns how many cells ivf.Table.Route gives at an nprobe.
func (t *trace) firstRound(nprobe float64) int {
	n := int(nprobe)
	reference, cells := t.Centroids[n/20], n/4+1
	for cells < min(ivf.MaxRouteFactor*n, len(t.Centroids)) {
		if float64(cells)*math.Pow(float64(t.Centroids[cells]/reference), 6) > float64(10*n) {
			break
		}
		cells++
	}
	for cells < 128 && t.Centroids[cells] < 1.4*t.Centroids[0] {
		cells++
	}
	return cells
}

// progress returns what a gateway knows after it has asked so many cells for so many rows.
func (t *trace) progress(cells, asked int) recall.Progress {
	p := recall.Progress{
		Probed: cells, Novel: 1, Farthest: float64(t.Centroids[cells-1]),
		Slope: float64(t.Centroids[cells-1]-t.Centroids[cells/4]) / math.Log(4),
	}
	nearest := t.Centroids[:min(cells, recall.MinNProbe)]
	for _, distance := range nearest {
		p.Nearest += float64(distance) / float64(len(nearest))
	}
	var hits, logRanks, residuals float64
	for _, row := range t.Rows {
		if row.CellRank < cells && int(hits) < asked {
			hits++
			logRanks += math.Log(float64(row.CellRank + 1))
			residuals += float64(row.Residual)
			p.Kth = float64(row.Distance)
		}
	}
	p.HitRank, p.Spread = math.Exp(logRanks/hits), residuals/hits*2*math.Sqrt(p.Farthest)
	if hits == 0 {
		p.HitRank, p.Spread = float64(cells), math.Inf(1)
	}
	return p
}

// search runs the rounds of one search, and returns the fraction of the neighbours that it missed.
func (t *trace) search(s *recall.Search, limit int) (missed float64, cells, rounds int) {
	cells = t.firstRound(s.NProbe)
	for rounds = 1; ; rounds++ {
		p := t.progress(cells, read.Collector{Limit: limit}.FirstAsk().Limit)
		growth := s.Growth(&p)
		if growth == 1 || cells == len(t.Centroids) {
			break
		}
		cells = min(int(float64(cells)*growth)+recall.MinNProbe, len(t.Centroids))
	}
	for _, row := range t.Rows[:limit] {
		if row.CellRank >= cells {
			missed += 1 / float64(limit)
		}
	}
	return missed, cells, rounds
}

// tally is sums over some searches.
type tally struct{ searches, missed, cells, rounds float64 }

func (t *tally) add(other tally) {
	t.searches += other.searches
	t.missed += other.missed
	t.cells += other.cells
	t.rounds += other.rounds
}

func (t tally) recall() float64 { return 1 - t.missed/t.searches }

// replay puts searches to a new calibrator, and returns a tally of each sort, without the first fifth of them.
func (r *recording) replay(kind recall.Kind, searches int, seed uint64) []tally {
	var calibrator recall.Calibrator
	random, tallies := rand.New(rand.NewPCG(seed, 3)), make([]tally, len(r.Traces))
	pick := func(sort int) *trace { return &r.Traces[sort][random.IntN(len(r.Traces[sort]))] }
	var samplerFree time.Duration
	for i := range searches {
		sort, now := commonSort, time.Duration(float64(i) / *rate * float64(time.Second))
		if random.Float64() < rareShare {
			sort = 1 + random.IntN(len(r.Traces)-1)
		}
		s := calibrator.Begin(kind, r.Cells)
		missed, cells, rounds := pick(sort).search(&s, kind.Limit)
		if random.Float64() < *lost*float64(kind.Limit) {
			missed = min(1, missed+1/float64(kind.Limit))
		}
		if i >= searches/5 {
			tallies[sort].add(tally{1, missed, float64(cells), float64(rounds)})
		}
		due := s.Finish(cells, rounds > 1, now)
		s.OfferQuery([]float32{0})
		// As in the gateway, one ordinary sample may wait, or four urgent ones.
		if backlog := samplerFree - now; !due || backlog > 4**sampling || backlog > *sampling && !s.SampleIsUrgent() {
			continue
		}
		samplerFree = max(samplerFree, now) + *sampling
		s.BeginSample(now)
		s.AddSample(missed)
		if s.SampleIsUrgent() {
			continue
		}
		if query, blend := s.BeginBlend(); query != nil {
			missed, _, _ := pick(blendSort).search(&blend, kind.Limit)
			blend.AddSample(missed)
			samplerFree += *sampling
		}
	}
	return tallies
}
