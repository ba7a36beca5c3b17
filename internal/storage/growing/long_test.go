package growing

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// segmentWithOneOddRow has 5,000 rows in two cells. All but the one with the key odd have the usual vector.
func segmentWithOneOddRow(usual []float32, odd int, oddVector []float32) *Segment {
	s, c := New(0), &Change{Time: 1}
	for n := range 5000 {
		vec := usual
		if n == odd {
			vec = oddVector
		}
		c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vec})
		c.Tags = append(c.Tags, schema.Tag{Region: 1, Cell: uint32(n % 2)})
	}
	s.Append(c)
	return s
}

func TestALongGrowingRowIsFoundOnceWhicheverCellsAreProbed(t *testing.T) {
	const long = 3001
	cells := NewCells(0, trusting{}, segmentWithOneOddRow([]float32{1, 0}, long, []float32{2, 9}))
	for where, want := range map[string]int{"": 1, "id > 5": 1, "id == 3001": 1, "id != 3001": 0} {
		which, err := filter.Parse(where, &schema.Schema{Key: schema.Field{Name: "id", Type: schema.Int64}, Dim: 2}, nil)
		if err != nil {
			t.Fatal(err)
		}
		for cell := range uint32(2) {
			q := &read.Request{
				Source:    read.Source{Metric: vector.IP, Vector: []float32{1, 0}},
				Filter:    which,
				Collector: read.Collector{Limit: 5},
			}
			got, err := cells.Nearest(1, []schema.Tag{{Region: 1, Cell: cell}}, 0, q)
			found := len(slices.DeleteFunc(got.Hits, func(hit read.Hit) bool { return hit.Key.Int != long }))
			if err != nil || found != want {
				t.Errorf("%q in cell %d: the long row was found %d times: %v", where, cell, found, err)
			}
		}
	}
}

// measuring is the tagger of a view whose rows have unit length.
type measuring struct{ trusting }

func (measuring) LongLength() float32 { return 1.14 }

func TestALongGrowingRowIsFoundAmongThousandsThatAreLonger(t *testing.T) {
	const wanted = 3001
	s := segmentWithOneOddRow([]float32{0, 3}, wanted, []float32{2, 0})
	cells, q := NewCells(0, measuring{}, s), read.Nearest(vector.IP, []float32{1, 0}, 5)
	for cell := range uint32(2) {
		got, err := cells.Nearest(1, []schema.Tag{{Region: 1, Cell: cell}}, -1.99, &q)
		if err != nil || len(got.Hits) != 1 || got.Hits[0].Key.Int != wanted {
			t.Errorf("a search of cell %d gave %+v, %v", cell, got.Hits, err)
		}
	}
}
