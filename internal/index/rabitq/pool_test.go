package rabitq

import (
	"math/rand/v2"
	"testing"
)

func TestPoolNeverDisturbsAPageInUse(t *testing.T) {
	var p pool
	var held []page
	r, marks := rand.New(rand.NewPCG(1, 1)), map[page]byte{}
	for step := 0; step < 1000 || len(held) > 0; step++ {
		if growing := step < 1000 && step/200%2 == 0; growing && r.IntN(4) > 0 {
			taken := p.get()
			held, marks[taken] = append(held, taken), byte(step|1)
			taken.memory()[0], taken.memory()[pageBytes-1] = marks[taken], marks[taken]
		} else if len(held) > 0 {
			i := r.IntN(len(held))
			if m := held[i].memory(); m[0] != marks[held[i]] || m[pageBytes-1] != m[0] {
				t.Fatalf("step %d: page %d was overwritten", step, held[i].number)
			}
			p.put(held[i])
			held = append(held[:i], held[i+1:]...)
		}
	}
	if len(p.slabs) > 0 {
		t.Errorf("%d slabs are still mapped", len(p.slabs))
	}
}
