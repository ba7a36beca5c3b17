package rabitq

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// lowRank returns n points that lie near a random subspace of 16 dimensions.
func lowRank(r *rand.Rand, n, dim int) [][]float32 {
	basis, points := around(r, 16, make([]float32, dim), 1), around(r, n, make([]float32, dim), 0.7)
	for _, point := range points {
		for _, direction := range basis {
			kernel.AddScaled(point, point, direction, float32(r.NormFloat64()))
		}
	}
	return points
}

// teach offers a trainer some rows over and over, as residuals from zero, until it has had so many.
func teach(trainer *Trainer, rows [][]float32, offers int) {
	dim := len(rows[0])
	x := New(vector.L2, dim, make([]float32, dim))
	defer x.Close()
	var codes [][]int8
	for i, row := range rows {
		x.Add(0, uint32(i), row)
		codes = append(codes, slices.Clone(x.integers(x.recordIn(x.cells[0].runs(), i), &x.expanded)))
	}
	for i := range offers {
		trainer.offer(codes[i%len(codes)])
	}
}

func trainedOn(t *testing.T, rows [][]float32) *Trainer {
	trainer := new(Trainer)
	teach(trainer, rows, firstSample)
	if !trainer.Due() || !trainer.Train(t.Context()) {
		t.Fatal("no axes were trained")
	}
	return trainer
}

// recode moves the world's indexes to a trainer's axes. Its lists stay with the old ones.
func (w *world) recode(t *testing.T, trainer *Trainer) {
	for i, x := range w.indexes {
		x.trainer = trainer
		w.indexes[i] = x.Repack(func(uint32) bool { return true })
		t.Cleanup(w.indexes[i].Close)
		if !x.Outdated() || w.indexes[i].Outdated() {
			t.Fatal("the index was not outdated, or still is")
		}
	}
}

// measure returns the mean recall and reranks of some searches of the world's cells. Like a gateway,
// it asks for spare rows, on which a search of wide vectors relies.
func (w *world) measure(t *testing.T, queries [][]float32, k int) (recall, reranks float64) {
	for _, query := range queries {
		recall += w.checkHits(t, w.search(t, query, k+3, nil)[:k], query, k, nil)
		reranks += float64(w.s.Work().Reranked)
	}
	return recall / float64(len(queries)), reranks / float64(len(queries))
}

func eachMetricAndWidth(t *testing.T, run func(t *testing.T, metric vector.Metric, dim int)) {
	for _, metric := range metrics {
		for _, dim := range []int{128, wideFrom} {
			t.Run(fmt.Sprint(metric, dim), func(t *testing.T) { run(t, metric, dim) })
		}
	}
}

func TestPrincipalAxes(t *testing.T) {
	if testing.Short() {
		t.Skip("it checks thousands of searches by brute force, on one goroutine")
	}
	rows, trainers := map[int][][]float32{}, map[int]*Trainer{}
	eachMetricAndWidth(t, func(t *testing.T, metric vector.Metric, dim int) {
		r := rand.New(rand.NewPCG(1, 2))
		if rows[dim] == nil {
			rows[dim] = lowRank(rand.New(rand.NewPCG(3, 4)), 3100, dim)
			trainers[dim] = trainedOn(t, rows[dim][100:])
		}
		queries, stored, trainer := rows[dim][:100], rows[dim][100:], trainers[dim]

		t.Run("save reranks", func(t *testing.T) {
			w := newWorld(t, metric, stored)
			_, before := w.measure(t, queries, 10)
			w.recode(t, trainer)
			if recall, after := w.measure(t, queries, 10); recall < 0.99 || after*float64(w.indexes[0].axes.bits) > before*float64(plainAxes(dim).bits) {
				t.Errorf("recall is %.3f, and %d bits took reranks from %.0f to %.0f", recall, w.indexes[0].axes.bits, before, after)
			}
		})
		t.Run("serve queries unlike the rows", func(t *testing.T) {
			w := newWorld(t, metric, stored)
			w.recode(t, trainer)
			if recall, _ := w.measure(t, around(r, 100, make([]float32, dim), 4), 10); recall < 0.98 {
				t.Errorf("recall is %.3f", recall)
			}
		})
		t.Run("serve rows that have drifted away", func(t *testing.T) {
			drifted := lowRank(r, 2100, dim)
			w := newWorld(t, metric, drifted[100:])
			w.recode(t, trainer)
			near, _ := w.measure(t, drifted[:100], 10)
			if own, _ := w.measure(t, drifted[100:200], 1); near < 0.98 || own < 1 {
				t.Errorf("recall is %.3f, and %.3f for a row's own vector", near, own)
			}
		})
		t.Run("serve bursts and zero vectors", func(t *testing.T) {
			zero := make([]float32, dim)
			for _, spread := range []float64{1e-3, 0.1} {
				burst := around(r, 300, stored[99], spread)
				w := newWorld(t, metric, slices.Concat(stored[:500], burst, [][]float32{zero}))
				clear(w.refinements)
				w.recode(t, trainer)
				if recall, _ := w.measure(t, append(burst[:20:20], zero), 10); recall < 0.99 {
					t.Errorf("with a spread of %g, recall is %.3f", spread, recall)
				}
			}
		})
	})
}

func TestTheTrainerFollowsADriftAndOtherwiseKeepsItsAxes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	rows := lowRank(r, 20_000, 128)
	trainer := trainedOn(t, rows)
	for range 3 {
		teach(trainer, rows, sampleMemory/2)
		if !trainer.Due() || trainer.Train(t.Context()) || trainer.Due() {
			t.Fatal("the same rows were not checked just once, or got new axes")
		}
	}
	teach(trainer, lowRank(r, 5000, 128), sampleMemory/2)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	if trainer.Train(cancelled) || !trainer.Train(t.Context()) {
		t.Error("a cancelled training changed the axes, or new rows did not")
	}
}

func TestNoiseKeepsThePlainAxes(t *testing.T) {
	trainer := new(Trainer)
	teach(trainer, around(rand.New(rand.NewPCG(1, 2)), sampleSize, make([]float32, 128), 1), sampleSize)
	if trainer.Train(t.Context()) {
		t.Error("noise got principal axes")
	}
}

func TestRowsOfFewDimensionsAreFoundOnTrainedAxes(t *testing.T) {
	for _, metric := range metrics {
		for _, dim := range []int{1, 2, 3, 8, 24} {
			rows := around(rand.New(rand.NewPCG(1, 2)), 3100, make([]float32, dim), 1)
			w, trainer := newWorld(t, metric, rows[100:]), new(Trainer)
			teach(trainer, w.rows, firstSample)
			if trainer.Train(t.Context()) {
				w.recode(t, trainer)
			}
			if recall, _ := w.measure(t, rows[50:150], 10); recall < 0.98 {
				t.Errorf("%v, %d dimensions: recall is %.3f", metric, dim, recall)
			}
		}
	}
}

// Two standard errors should leave about 2.3% of the bounds above the true distance. Many more
// would lose recall, and many fewer would waste reranks.
func TestPlainBoundsOfWideRowsFailAsOftenAsClaimed(t *testing.T) {
	const trials = 4000
	r, zero := rand.New(rand.NewPCG(1, 2)), make([]float32, wideDim)
	twoSigmas := *plainAxes(wideDim)
	twoSigmas.sigmas = 2
	for _, c := range []struct {
		likeness    float32 // how much of the residual lies along the query
		least, most int
	}{{0, trials / 100, trials / 30}, {0.5, trials / 200, trials / 30}, {100, 0, 0}} {
		var s Searcher
		failures, bounds := 0, make([]float32, kernel.Lanes)
		for range trials {
			pair := around(r, 2, zero, 1)
			query, row := pair[0], pair[1]
			for i := range row {
				row[i] = (c.likeness*query[i] + row[i]) / sqrt(1+c.likeness*c.likeness)
			}
			x := New(vector.L2, wideDim, zero)
			x.axes = &twoSigmas
			x.Add(0, 0, row)
			s.Reset(query, vector.L2, 1)
			s.Scan(x, []uint32{0}, nil)
			s.cells = 100 // or the search would be thorough
			s.Flush()
			kernel.ScanBlocks(bounds, s.scanner.blocks[:1], s.scanner.blocks, s.scanner.table.entries, 0, s.scanner.estimate)
			if bounds[0] > vector.SquaredL2(query, row) {
				failures++
			}
			x.Close()
		}
		if failures < c.least || failures > c.most {
			t.Errorf("likeness %g: %d of %d bounds were above the distance", c.likeness, failures, trials)
		}
	}
}

func TestATightCellFarFromTheOriginStillRulesRowsOut(t *testing.T) {
	for _, dim := range []int{128, wideFrom} {
		measureAround := func(middle []float32) (recall, reranks float64) {
			rows := around(rand.New(rand.NewPCG(1, 2)), 3050, middle, 0.003)
			return newWorld(t, vector.L2, rows[50:]).measure(t, rows[:50], 1)
		}
		_, usual := measureAround(make([]float32, dim))
		if recall, reranks := measureAround(slices.Repeat([]float32{1}, dim)); recall < 0.95 || reranks > 1.05*usual {
			t.Errorf("%d dimensions: recall is %.3f from %.0f reranks, against %.0f at the origin", dim, recall, reranks, usual)
		}
	}
}

// Copies of one vector that fill the sample give axes whose measured error is almost zero.
func TestAxesLearntFromCopiesStillServeOtherRows(t *testing.T) {
	for _, dim := range []int{8, 128, wideFrom} {
		rows := around(rand.New(rand.NewPCG(1, 2)), 1050, make([]float32, dim), 1)
		trainer := new(Trainer)
		teach(trainer, rows[:1], firstSample)
		changed := trainer.Train(t.Context())
		for _, metric := range metrics {
			w := newWorld(t, metric, rows[50:])
			if changed {
				w.recode(t, trainer)
			}
			if recall, _ := w.measure(t, rows[:50], 10); recall < 0.98 {
				t.Errorf("%v, %d dimensions: recall is %.3f", metric, dim, recall)
			}
		}
	}
}
