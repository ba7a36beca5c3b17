//go:build !amd64

package kernel

// These stand in for the assembly, in branches that detect rules out.
var (
	dotAVX2, dotAVX512                         func(a []float32, b []float32) float32
	squaredL2AVX2, squaredL2AVX512             func(a []float32, b []float32) float32
	addScaledAVX2, addScaledAVX512             func(dst []float32, a []float32, b []float32, scale float32)
	combineAVX2, combineAVX512                 func(dst []float32, matrix []float32, rows []uint32, weights []float32)
	measureAVX2, measureAVX512                 func(v []float32) (squares float32, largest float32)
	minimumAVX2, minimumAVX512                 func(v []float32) float32
	countBelowAVX2, countBelowAVX512           func(v []float32, limit float32) int
	belowAVX2, belowAVX512                     func(dst []uint32, v []float32, limit float32) int
	quantizeAVX2, quantizeAVX512               func(dst []int8, v []float32, scale float32) (sum float32, squares float32)
	encodeSumAVX2, encodeSumAVX512             func(dst []int8, a []float32, b []float32, scale float32, peak float32, smallest float32) (largest float32, sum float32, exact float32)
	codeDotAVX2, codeDotAVX512                 func(v []float32, code []int8) float32
	codeDotsAVX2, codeDotsAVX512               func(out []float32, v []float32, codes []int8, stride int)
	codeL2AVX2, codeL2AVX512                   func(v []float32, centroid []float32, code []int8, step float32) float32
	addCodeAVX2, addCodeAVX512                 func(v []float32, code []int8, step float32)
	codesL2AVX2, codesL2AVX512                 func(out []float32, v []float32, list *byte, ahead *byte)
	scoreInt8BlocksAVX2, scoreInt8BlocksAVX512 func(out []float32, blocks []byte, query []int8, start int32, base float32, squareWeight float32, dotWeight float32)
	scoreInt4BlocksAVX2, scoreInt4BlocksAVX512 func(out []float32, blocks []byte, query []int8, start int32, base float32, squareWeight float32, dotWeight float32)
	scanBlocksAVX2, scanBlocksAVX512           func(out []float32, blocks []*byte, ahead []*byte, tables []byte, base float32, biasWeight float32, slope float32, intercept float32)
	selectBlocksAVX2, selectBlocksAVX512       func(out []float32, rows []uint32, blocks []*byte, ahead []*byte, tables []byte, base float32, biasWeight float32, slope float32, intercept float32, limit float32, first uint32) int
	mixAVX2                                    func(dst []float32, src []float32, weights []float32)
	signsAVX2                                  func(column []byte, v []float32, stride int)
	setMagnitudesAVX2                          func(dst []byte, v []float32, scale float32)
	expandAVX2, expandAVX512                   func(code []int8, planes []byte)
	signDotAVX2                                func(signs []float32, v []float32) float32
	planesDotAVX2, planesDotAVX512             func(query []int8, planes []byte) float32
	int8DotAVX2                                func(a []int8, b []int8) float32
	withinAVX2                                 func(set []uint32, marks []uint16, low uint32, width uint32)
	buildTablesAVX2                            func(tables []byte, query []int8)
)
