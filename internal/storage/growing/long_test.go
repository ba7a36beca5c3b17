package growing

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestALongGrowingRowIsFoundOnceWhicheverCellsAreProbed(t *testing.T) {
	const rows, long = 5000, 3001
	s, c := New(0), &Change{Time: 1}
	for n := range rows {
		vec := []float32{1, 0}
		if n == long {
			vec = []float32{2, 9}
		}
		c.Rows.Append(schema.Row{Key: schema.Key{Int: int64(n)}, Vector: vec})
		c.Tags = append(c.Tags, schema.Tag{Region: 1, Cell: uint32(n % 2)})
	}
	s.Append(c)
	cells := NewCells(0, trusting{}, s)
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
