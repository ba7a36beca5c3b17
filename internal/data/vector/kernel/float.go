package kernel

// Dot returns the inner product of a and b.
func Dot(a, b []float32) float32 {
	b = b[:len(a)]
	var sum float64 // one float32 would lose digits that many lanes keep
	switch isa {
	case avx512:
		return dotAVX512(a, b)
	case avx2:
		return dotAVX2(a, b)
	case neon:
		n := len(a) / Lanes * Lanes
		sum, a, b = float64(dotNEON(a[:n], b)), a[n:], b[n:]
	}
	for i, x := range a {
		sum += float64(x) * float64(b[i])
	}
	return float32(sum)
}

// SquaredL2 returns the squared Euclidean distance between a and b.
func SquaredL2(a, b []float32) float32 {
	b = b[:len(a)]
	var sum float64
	switch isa {
	case avx512:
		return squaredL2AVX512(a, b)
	case avx2:
		return squaredL2AVX2(a, b)
	case neon:
		n := len(a) / Lanes * Lanes
		sum, a, b = float64(squaredL2NEON(a[:n], b)), a[n:], b[n:]
	}
	for i, x := range a {
		sum += float64((x - b[i]) * (x - b[i]))
	}
	return float32(sum)
}

// AddScaled sets dst to a + scale*b, over the length of a.
func AddScaled(dst, a, b []float32, scale float32) {
	dst, b = dst[:len(a)], b[:len(a)]
	switch isa {
	case avx512:
		addScaledAVX512(dst, a, b, scale)
	case avx2:
		addScaledAVX2(dst, a, b, scale)
	case neon:
		n := len(a) / Lanes * Lanes
		addScaledNEON(dst, a[:n], b, scale)
		dst, a, b = dst[n:], a[n:], b[n:]
		fallthrough
	default:
		for i, x := range a {
			dst[i] = x + scale*b[i]
		}
	}
}

// measure returns the sum of squares and the largest magnitude of whole lanes.
func measure(v []float32) (squares, largest float32) {
	switch isa {
	case avx512:
		return measureAVX512(v)
	case avx2:
		return measureAVX2(v)
	case neon:
		return dotNEON(v, v), largestNEON(v)
	}
	for _, x := range v {
		squares += x * x
		largest = max(largest, x, -x)
	}
	return squares, largest
}

// Mix is one pass of a fast rotation, over whole lanes. It multiplies src by
// weights, applies a Hadamard transform to each 8 values, and then interleaves
// in dst the sums and differences of the 8s in the lower and upper halves.
// Weights of ±1/4 preserve length. Unlike one large Hadamard transform, this
// needs no power of two.
func Mix(dst, src, weights []float32) {
	dst, weights = dst[:len(src)], weights[:len(src)]
	switch isa {
	case avx512, avx2:
		mixAVX2(dst, src, weights)
		return
	case neon:
		mixNEON(dst, src, weights)
		return
	}
	half := len(src) / 2
	for i := 0; i < half; i += 8 {
		a, b := hadamard(src[i:], weights[i:]), hadamard(src[half+i:], weights[half+i:])
		for j := range 8 {
			dst[2*i+j], dst[2*i+8+j] = a[j]+b[j], a[j]-b[j]
		}
	}
}

func hadamard(src, weights []float32) (v [8]float32) {
	for j := range v {
		v[j] = src[j] * weights[j]
	}
	for bit := 1; bit < len(v); bit *= 2 {
		for j := range v {
			if j&bit == 0 {
				v[j], v[j|bit] = v[j]+v[j|bit], v[j]-v[j|bit]
			}
		}
	}
	return v
}
