package kernel

import (
	"math/rand/v2"
	"testing"
)

func TestWithin(t *testing.T) {
	eachSet(func(name string) {
		r := rand.New(rand.NewPCG(1, 2))
		draw := func() uint16 { return []uint16{0, 1, 0x7fff, 0x8000, 0xffff, uint16(r.Uint32())}[r.IntN(6)] }
		for n := range 200 {
			marks, set, a, b := make([]uint16, n), make([]uint32, (n+31)/32), draw(), draw()
			for i := range marks {
				marks[i] = draw()
			}
			Within(set, marks, min(a, b), max(a, b))
			for i, mark := range marks {
				if got := set[i/32]>>(i%32)&1 == 1; got != (min(a, b) <= mark && mark <= max(a, b)) {
					t.Fatalf("%s: mark %d of %d is %d, and within %d and %d: %v", name, i, n, mark, a, b, got)
				}
			}
		}
	})
}
