package checker

import "math/rand/v2"

// dim is small, because the checker compares every exact search with every row.
const dim = 16

// Neighbourhoods is how many clumps the vectors form. A key's is key % Neighbourhoods.
const Neighbourhoods = 8

type vector [dim]float32

// vectorOf returns the vector of one version of a row. Versions of a key lie
// close together, so a search for one also finds any other that is wrongly alive.
func vectorOf(key, version int64) (v vector) {
	v.jitter(4, uint64(key%Neighbourhoods), 0)
	v.jitter(1, uint64(key), 1)
	v.jitter(0.25, uint64(key), uint64(version)+2)
	return v
}

// jitter adds noise that is a function of a and b alone.
func (v *vector) jitter(size float32, a, b uint64) {
	const odd = 0x9e3779b97f4a7c15 // spreads small seeds over all the bits
	var noise rand.PCG
	noise.Seed((a+1)*odd, (b+1)*odd)
	for i := range v {
		v[i] += size * float32(int16(noise.Uint64()>>48)) / (1 << 15)
	}
}

// distance returns the squared L2 distance.
func (v *vector) distance(to *vector) (sum float64) {
	for i := range v {
		d := float64(v[i]) - float64(to[i])
		sum += d * d
	}
	return sum
}
