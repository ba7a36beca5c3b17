package rabitq

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/data/vector"
)

func TestALongRowIsFoundOnceWhicheverCellsAreProbed(t *testing.T) {
	const dim, long = 32, 700
	r := rand.New(rand.NewPCG(1, 2))
	rows := unitRows(r, 1000, make([]float32, dim), 1)
	for i := range rows[long] {
		rows[long][i] *= 2
	}
	x := New(vector.IP, dim, make([]float32, 10*dim))
	defer x.Close()
	for i, row := range rows {
		x.Add(i%4, uint32(i), row)
	}
	packed := x.Repack(func(row uint32) bool { return row%3 != 0 })
	defer packed.Close()
	var s Searcher
	for _, index := range []*Index{x, packed} {
		for _, cells := range [][]uint32{{0}, {1, 2}} {
			s.Reset(rows[long], vector.IP, 2)
			s.Scan(index, cells, nil)
			s.PickLongRows(0, cells, nil)
			hits, err := s.Finish(func(_ int, row uint32, dst []float32) error {
				copy(dst, rows[row])
				return nil
			})
			if err != nil || hits[0].Row != long || hits[1].Row == long {
				t.Errorf("cells %v gave %+v, %v", cells, hits, err)
			}
		}
	}
}

func TestALongRowIsFoundBehindLongerOnesThatAreDead(t *testing.T) {
	const dim, usual, live = 32, 20_000, 20_000
	for name, lengths := range map[string][]float32{
		"one huge row":                 {1e4},
		"hundreds of longer rows":      slices.Repeat([]float32{3}, 500),
		"thousands of its own updates": slices.Repeat([]float32{2}, 2000),
	} {
		rows := unitRows(rand.New(rand.NewPCG(1, 2)), usual+1, make([]float32, dim), 1)
		x := New(vector.IP, dim, make([]float32, 10*dim))
		defer x.Close()
		for i, row := range rows[:usual] {
			x.Add(i%4, uint32(i), row)
		}
		scaled := func(length float32) []float32 {
			row := slices.Clone(rows[live])
			for i := range row {
				row[i] *= length
			}
			return row
		}
		for i, length := range lengths {
			x.Add(5, uint32(live+1+i), scaled(length))
		}
		rows[live] = scaled(2)
		x.Add(5, live, rows[live])
		for i, row := range rows[:2*maxLongRows] { // which bring the mean up to date
			x.Add(i%4, uint32(2*usual+i), row)
		}
		var s Searcher
		isLive := func(row uint32) bool { return row <= live }
		s.Reset(rows[live], vector.IP, 1)
		s.Scan(x, []uint32{0}, isLive)
		s.PickLongRows(0, []uint32{0}, isLive)
		hits, err := s.Finish(func(_ int, row uint32, dst []float32) error {
			copy(dst, rows[row])
			return nil
		})
		if err != nil || hits[0].Row != live {
			t.Errorf("after %s, the search gave %+v, %v", name, hits, err)
		}
	}
}
