package rabitq

import (
	"math/rand/v2"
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
