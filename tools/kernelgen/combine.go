package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// combine keeps as many columns' sums in registers as it can, for a whole pass
// down the rows.
func (s isa) combine() {
	s.function("combine", "func(dst, matrix []float32, rows []uint32, weights []float32)")
	dst, width, column := base("dst"), length("dst"), counter()
	matrix, rows, count, weights := base("matrix"), base("rows"), length("rows"), base("weights")
	for _, registers := range []int{8, 16 / s.lanes} {
		loop(fmt.Sprint("columns", registers), column, width, registers*s.lanes, func() {
			sums := make([]vec, registers)
			for u := range sums {
				sums[u] = s.zero()
			}
			i, row := counter(), GP64()
			loop(fmt.Sprint("rows", registers), i, count, 1, func() {
				MOVL(at(rows, i, 4), row.As32())
				weight := s.broadcast(at(weights, row, 4))
				IMULQ(width, row)
				ADDQ(column, row)
				LEAQ(at(matrix, row, 4), row)
				for u, sum := range sums {
					VFMADD231PS(Mem{Base: row, Disp: u * s.bytes()}, weight, sum)
				}
			})
			for u, sum := range sums {
				VMOVUPS(sum, at(dst, column, 4).Offset(u*s.bytes()))
			}
		})
	}
	finish()
}
