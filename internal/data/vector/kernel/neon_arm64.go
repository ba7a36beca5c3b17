package kernel

func detect() instructionSet { return neon }

// All of these take whole lanes.

//go:noescape
func dotNEON(a, b []float32) float32

//go:noescape
func squaredL2NEON(a, b []float32) float32

//go:noescape
func addScaledNEON(dst, a, b []float32, scale float32)

//go:noescape
func codeDotNEON(v []float32, code []int8) float32

//go:noescape
func codeL2NEON(v, centroid []float32, code []int8, step float32) float32

//go:noescape
func countBelowNEON(v []float32, limit float32) int

//go:noescape
func belowNEON(dst []uint32, v []float32, limit float32) int

//go:noescape
func scanBlocksNEON(out []float32, blocks, ahead []*byte, tables []byte, base, biasWeight, slope, intercept float32)

//go:noescape
func int8DotsNEON(dots *[Lanes]int32, columns []byte, query []int8)

//go:noescape
func mixNEON(dst, src, weights []float32)

//go:noescape
func minimumNEON(v []float32) float32

//go:noescape
func largestNEON(v []float32) float32

//go:noescape
func quantizeNEON(dst []int8, v []float32, scale float32) (sum, squares float32)

//go:noescape
func int8DotNEON(a, b []int8) float32

//go:noescape
func planesDotNEON(query []int8, planes []byte) float32

//go:noescape
func prefetch(p *byte, n int)

//go:noescape
func prefetchEarly(p *byte, n int)

//go:noescape
func prefetchEach(list []*byte, offset int)
