package kernel

import (
	"math/rand/v2"
	"testing"
)

func TestCombineSumsTheChosenRows(t *testing.T) {
	for _, rows := range [][]uint32{nil, {0}, {1, 2, 4}} {
		agree(t, []int{16, 48, 128, 208}, func(r *rand.Rand, n int) (got, want []float32) {
			matrix, weights := normals(r, 5*n), normals(r, 5)
			got, want = normals(r, n), make([]float32, n)
			Combine(got, matrix, rows, weights)
			for _, i := range rows {
				for j := range want {
					want[j] += weights[i] * matrix[int(i)*n+j]
				}
			}
			return got, want
		})
	}
}
