package router

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/vector"
)

const walkDim, walkRegions, walkCells = 32, 40, 101

func walkTable(metric vector.Metric) *Table {
	pieces := []*Piece{NewPiece(walkDim, nil)}
	for centres := range slices.Chunk(catalogue(0, (walkRegions-1)*walkCells, walkDim), walkCells*walkDim) {
		pieces = append(pieces, NewPiece(walkDim, centres))
	}
	return NewTable(metric, pieces)
}

func numbers(probes []Probe) (cells []int) {
	for _, p := range probes {
		cells = append(cells, p.Region*walkCells+int(p.Cell))
	}
	slices.Sort(cells)
	return cells
}

func TestAWalkBeginsAsRouteDoesAndTakesEveryCountedCellOnce(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP, vector.Cosine} {
		table, r := walkTable(metric), rand.New(rand.NewPCG(1, 2))
		for query := range slices.Chunk(append(catalogue(1e6, 20, walkDim), gaussian(walkDim, 0, 1e14)...), walkDim) {
			w := table.Walk(query, 20)
			w.Route(20)
			if got, want := numbers(w.Taken()), numbers(table.Route(query, 20, nil)); !slices.Equal(got, want) {
				t.Fatalf("%v: the first ring is %v, not %v", metric, got, want)
			}
			w.Next(50)
			want, share := numbers(w.Taken()), 1+r.IntN(50)
			countsOf := func(region uint32) []byte {
				counts := make([]byte, table.pieces[region].cells)
				for cell := range counts {
					if r.IntN(share) == 0 {
						counts[cell], want = byte(1+r.IntN(255)), append(want, int(region)*walkCells+cell)
					}
				}
				return counts
			}
			for rounds := 0; !w.Over(); rounds++ {
				if w.Weigh(w.Unasked(500), countsOf, new(Tally)); rounds > 200 {
					t.Fatalf("%v: the walk does not end", metric)
				}
				w.Next(1 + r.IntN(200))
			}
			slices.Sort(want)
			if got := numbers(w.Taken()); !slices.Equal(got, slices.Compact(want)) {
				t.Fatalf("%v: the walk took %v, not %v", metric, got, want)
			}
			w.End()
		}
	}
}

func TestAWeightedWalkPrefersRicherCells(t *testing.T) {
	for _, metric := range []vector.Metric{vector.L2, vector.IP} {
		table, query := walkTable(metric), catalogue(1e6, 1, walkDim)
		w := table.Walk(query, 10)
		w.Weigh(w.Unasked(walkRegions*walkCells), func(uint32) []byte {
			return slices.Repeat([]byte{10, 40}, walkCells)[:walkCells]
		}, new(Tally))
		w.Next(200)
		if poor, rich := w.Promised()[10], w.Promised()[40]; poor == 0 || 2*rich < 3*poor {
			t.Errorf("%v: it took %d poor cells and %d rich ones", metric, poor, rich)
		}
		for _, near := range table.Route(query, 10, nil) {
			if !includes(w.Taken(), near) {
				t.Errorf("%v: it passed over %v", metric, near)
			}
		}
		w.End()
	}
}
