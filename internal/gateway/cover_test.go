package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// A search of 400 million rows touches about eighty regions.
func BenchmarkCover(b *testing.B) {
	for _, nodes := range []int{3, 30, 1000} {
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			near, parts := make([]peer, min(nodes, 100)), make([]part, 80)
			for i := range parts {
				pair := rand.Perm(len(near))
				parts[i].owners = []*peer{&near[pair[0]], &near[pair[1]]}
			}
			for b.Loop() {
				cover(parts, nil)
			}
		})
	}
}
