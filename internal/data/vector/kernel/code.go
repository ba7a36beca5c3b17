package kernel

import (
	"math"
	"unsafe"
)

// Code describes a vector that Encode rounded to step*code.
type Code struct {
	Step         float32
	Sum, Squares float32 // of the integers
	Exact        float32 // the squared length before rounding
}

// BytePeak is the greatest peak that a code can have.
const BytePeak = math.MaxInt8

// smallest is the magnitude below which the reciprocal of a step could overflow.
const smallest = 1e-35

// Encode rounds whole lanes to integers of magnitude up to peak.
func Encode(dst []int8, v []float32, peak float32) (c Code) {
	exact, largest := measure(v)
	c.Step, c.Exact = max(largest, smallest)/peak, exact
	c.Sum, c.Squares = quantize(dst[:len(v)], v, 1/c.Step)
	return c
}

// EncodeSum is Encode for the vector a + scale*b, whose length is a multiple of 32. It
// does not compute Squares.
func EncodeSum(dst []int8, a, b []float32, scale, peak float32) (c Code) {
	dst, b = dst[:len(a)], b[:len(a)]
	var largest float32
	switch isa {
	case avx512:
		largest, c.Sum, c.Exact = encodeSumAVX512(dst, a, b, scale, peak, smallest)
	case avx2:
		largest, c.Sum, c.Exact = encodeSumAVX2(dst, a, b, scale, peak, smallest)
	default:
		largest = smallest
		for i := range a {
			x := a[i] + scale*b[i]
			largest, c.Exact = max(largest, x, -x), c.Exact+x*x
		}
		stretch := peak / largest
		for i := range a {
			x := float32(math.RoundToEven(float64((a[i] + scale*b[i]) * stretch)))
			dst[i], c.Sum = int8(x), c.Sum+x
		}
	}
	c.Step = largest / peak
	return c
}

func quantize(dst []int8, v []float32, scale float32) (sum, squares float32) {
	switch isa {
	case avx512:
		return quantizeAVX512(dst, v, scale)
	case avx2:
		return quantizeAVX2(dst, v, scale)
	case neon:
		return quantizeNEON(dst, v, scale)
	}
	for i, x := range v {
		x = float32(math.RoundToEven(float64(x * scale)))
		dst[i], sum, squares = int8(x), sum+x, squares+x*x
	}
	return sum, squares
}

// CodeDot returns the inner product of v and code, whose length is a multiple of 32.
func CodeDot(v []float32, code []int8) (sum float32) {
	v = v[:len(code)]
	switch isa {
	case avx512:
		return codeDotAVX512(v, code)
	case avx2:
		return codeDotAVX2(v, code)
	case neon:
		return codeDotNEON(v, code)
	}
	for i, c := range code {
		sum += v[i] * float32(c)
	}
	return sum
}

// CodeDots fills out with the CodeDot of v and each of some codes, which begin stride bytes apart.
func CodeDots(out, v []float32, codes []int8, stride int) {
	if len(out) == 0 {
		return
	}
	codes = codes[:(len(out)-1)*stride+len(v)]
	switch isa {
	case avx512:
		codeDotsAVX512(out, v, codes, stride)
	case avx2:
		codeDotsAVX2(out, v, codes, stride)
	default:
		for i := range out {
			out[i] = CodeDot(v, codes[i*stride:][:len(v)])
		}
	}
}

// Int8Dot returns the inner product of two codes from Encode, whose length is a multiple of 32.
func Int8Dot(a, b []int8) float32 {
	b = b[:len(a)]
	switch isa {
	case avx512, avx2:
		return int8DotAVX2(a, b)
	case neon:
		return int8DotNEON(a, b)
	}
	var sum int32
	for i, x := range a {
		sum += int32(x) * int32(b[i])
	}
	return float32(sum)
}

// CodeL2 returns the squared distance from v to centroid + step*code, whose
// length is a multiple of 32.
func CodeL2(v, centroid []float32, code []int8, step float32) (sum float32) {
	v, centroid = v[:len(code)], centroid[:len(code)]
	switch isa {
	case avx512:
		return codeL2AVX512(v, centroid, code, step)
	case avx2:
		return codeL2AVX2(v, centroid, code, step)
	case neon:
		return codeL2NEON(v, centroid, code, step)
	}
	for i, c := range code {
		x := v[i] - centroid[i] - step*float32(c)
		sum += x * x
	}
	return sum
}

// AddCode adds step*code to v, over whole lanes.
func AddCode(v []float32, code []int8, step float32) {
	v = v[:len(code)]
	switch isa {
	case avx512:
		addCodeAVX512(v, code, step)
	case avx2:
		addCodeAVX2(v, code, step)
	default:
		for i, c := range code {
			v[i] += step * float32(c)
		}
	}
}

// Coded points to the last three arguments of CodeL2.
type Coded struct {
	Centroid *float32
	Code     *int8
	Step     *float32
}

// CodesL2 fills out with the CodeL2 from v to each of list, whose centroids and codes
// must be as long as v. While it reads list[i] it prefetches ahead[i].
func CodesL2(out, v []float32, list, ahead []Coded) {
	list, ahead = list[:len(out)], ahead[:len(out)]
	first, firstAhead := (*byte)(unsafe.Pointer(unsafe.SliceData(list))), (*byte)(unsafe.Pointer(unsafe.SliceData(ahead)))
	switch isa {
	case avx512:
		codesL2AVX512(out, v, first, firstAhead)
	case avx2:
		codesL2AVX2(out, v, first, firstAhead)
	default:
		for i, c := range list {
			out[i] = CodeL2(v, unsafe.Slice(c.Centroid, len(v)), unsafe.Slice(c.Code, len(v)), *c.Step)
		}
	}
}
