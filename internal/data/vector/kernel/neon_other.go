//go:build !arm64

package kernel

// These stand in for the assembly, in branches that detect rules out. They are functions and not
// variables so that their arguments do not escape to the heap.

const noNEON = "kernel: this processor has no NEON"

func dotNEON(a, b []float32) float32                                      { panic(noNEON) }
func squaredL2NEON(a, b []float32) float32                                { panic(noNEON) }
func addScaledNEON(dst, a, b []float32, scale float32)                    { panic(noNEON) }
func codeDotNEON(v []float32, code []int8) float32                        { panic(noNEON) }
func codeL2NEON(v, centroid []float32, code []int8, step float32) float32 { panic(noNEON) }
func countBelowNEON(v []float32, limit float32) int                       { panic(noNEON) }
func belowNEON(dst []uint32, v []float32, limit float32) int              { panic(noNEON) }
func scanBlocksNEON(out []float32, blocks, ahead []*byte, tables []byte, base, biasWeight, slope, intercept float32) {
	panic(noNEON)
}
func int8DotsNEON(dots *[Lanes]int32, columns []byte, query []int8)              { panic(noNEON) }
func mixNEON(dst, src, weights []float32)                                        { panic(noNEON) }
func minimumNEON(v []float32) float32                                            { panic(noNEON) }
func largestNEON(v []float32) float32                                            { panic(noNEON) }
func quantizeNEON(dst []int8, v []float32, scale float32) (sum, squares float32) { panic(noNEON) }
func int8DotNEON(a, b []int8) float32                                            { panic(noNEON) }
func planesDotNEON(query []int8, planes []byte) float32                          { panic(noNEON) }
