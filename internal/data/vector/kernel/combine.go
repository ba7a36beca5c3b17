package kernel

// Combine sets dst, which is whole lanes, to the sum of weights[i] times row i of
// matrix, for each i in rows. Those must ascend. The matrix's rows are as long as
// dst, and lie end to end.
func Combine(dst, matrix []float32, rows []uint32, weights []float32) {
	if len(rows) > 0 {
		end := int(rows[len(rows)-1]) + 1
		matrix, weights = matrix[:end*len(dst)], weights[:end]
	}
	switch isa {
	case avx512:
		combineAVX512(dst, matrix, rows, weights)
	case avx2:
		combineAVX2(dst, matrix, rows, weights)
	default:
		clear(dst)
		for _, i := range rows {
			AddScaled(dst, dst, matrix[int(i)*len(dst):], weights[i])
		}
	}
}
