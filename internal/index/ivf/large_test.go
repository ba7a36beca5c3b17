package ivf

import (
	"math"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

// manyRegions returns a table large enough to have sketches, and its centres end to end.
// Every other region is moved by apart along each axis.
func manyRegions(metric vector.Metric, dim, cells int, apart float32) (*Table, []float32) {
	const regions = 2000
	centres, middles := gaussian(regions*cells*dim, 0, 0.3), catalogue(0, regions, dim)
	for i := range centres {
		r := i / (cells * dim)
		centres[i] += middles[r*dim+i%dim] + apart*float32(r%2)
	}
	pieces := []*Piece{}
	for centre := range slices.Chunk(centres, dim) {
		metric.Place(centre, centre)
	}
	for region := range slices.Chunk(centres, cells*dim) {
		pieces = append(pieces, NewPiece(dim, region))
	}
	return NewTable(metric, append(pieces, NewPiece(dim, nil))), centres
}

func TestALargeTableFindsTheNearestCells(t *testing.T) {
	const dim, cells, queries, nearest = 128, 16, 20, 20
	for _, c := range []struct {
		metric vector.Metric
		apart  float32
	}{{vector.L2, 0}, {vector.IP, 0}, {vector.Cosine, 0}, {vector.L2, 10}} {
		table, centres := manyRegions(c.metric, dim, cells, c.apart)
		if table.sketched.data == nil {
			t.Fatal("the table has no sketches")
		}
		missed, distances := 0, make([]float32, table.Cells())
		for query := range slices.Chunk(catalogue(1<<40, queries, dim), dim) {
			c.metric.Distances(distances, query, centres)
			probes := table.Route(query, 300, nil)
			if home := table.Nearest(query); position(probes, home) != 0 {
				t.Fatalf("%v: a vector's route does not begin with its own cell", c)
			}
			for range nearest {
				best := slices.Index(distances, slices.Min(distances))
				if distances[best] = infinity; !includes(probes, Probe{Region: best / cells, Cell: uint32(best % cells)}) {
					missed++
				}
			}
		}
		if missed > queries*nearest/100 {
			t.Errorf("%v: %d of the %d nearest cells were missed", c, missed, queries*nearest)
		}
		if all := table.Route(centres[:dim], math.Inf(1), nil); len(all) != table.Cells() {
			t.Errorf("%v: unbounded effort gave %d cells of %d", c, len(all), table.Cells())
		}
		for cell := 0; cell < table.Cells() && c.metric != vector.IP; cell += 101 {
			if home := table.Nearest(centres[cell*dim:][:dim]); home.Region*cells+int(home.Cell) != cell {
				t.Errorf("%v: the centre of cell %d belongs in %v", c, cell, home)
			}
		}
	}
}

// From far enough away every cell ties, and each home is looked for among all the probes.
func TestAFarQueryHasFewHomes(t *testing.T) {
	const dim = 128
	table, _ := manyRegions(vector.IP, dim, 16, 0)
	d := table.beginDescent(gaussian(dim, 0, 1e13))
	defer d.end()
	if homes := len(d.homes()); homes > 1+homeBreadth {
		t.Errorf("it has %d homes among %d cells", homes, table.Cells())
	}
}
