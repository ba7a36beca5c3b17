package router

import (
	"math"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/vector/kernel"
)

// Piece is one region's share of a Table. It is immutable, and costs far more
// to make than a Table does, so keep it for as long as the centres stand.
//
// A piece holds its centres as a cell holds rows: as signs to scan and bytes to
// rerank, of the rotated difference from their middle.
type Piece struct {
	cells  int
	origin []float32 // the middle of the centres, rotated

	blocks  []byte
	codes   []int8
	steps   []float32
	squares []float32 // of the centres' lengths, in whole lanes
}

// NewPiece prepares a region's cell centres, which lie end to end, for
// routing. It does not keep the slice.
func NewPiece(dim int, centres []float32) *Piece {
	return newPiece(matrix{dim, centres}, vector.RotationOf(vector.CodeWidth(dim)).Apply)
}

func newPiece(points matrix, rotate func(v, scratch []float32)) *Piece {
	n, dim, width := points.len(), points.width, vector.CodeWidth(points.width)
	lanes, blockBytes := kernel.WholeLanes(n), kernel.BlockBytes(width)
	// A query reads a little of each part, and one allocation puts them on the fewest pages.
	memory := make([]float32, width+2*lanes+(lanes/kernel.Lanes*blockBytes+n*width)/4)
	p := &Piece{cells: n}
	p.steps = carve[float32](&memory, lanes)
	p.origin = carve[float32](&memory, width)
	p.blocks = carve[byte](&memory, lanes/kernel.Lanes*blockBytes)
	p.codes = carve[int8](&memory, n*width)
	p.squares = carve[float32](&memory, lanes)
	if n == 0 {
		return p
	}
	residual, scratch := make([]float32, width), make([]float32, width)
	vector.Middle(p.origin[:dim], n, points.row)
	for c := range n {
		clear(residual)
		kernel.AddScaled(residual, points.row(c), p.origin, -1)
		rotate(residual, scratch)
		code := kernel.Encode(p.code(c), residual, kernel.BytePeak)
		norm := float32(math.Sqrt(float64(code.Exact)))
		kernel.SetBlock(p.blocks[c/kernel.Lanes*blockBytes:], c%kernel.Lanes, residual, code.Exact, norm)
		p.steps[c], p.squares[c] = code.Step, kernel.Dot(points.row(c), points.row(c))
	}
	rotate(p.origin, scratch)
	return p
}

// carve takes n elements, which must be a whole number of floats, from the front of memory.
func carve[T float32 | byte | int8](memory *[]float32, n int) []T {
	if n == 0 {
		return nil
	}
	front := (*memory)[:n*int(unsafe.Sizeof(T(0)))/4]
	*memory = (*memory)[len(front):]
	return unsafe.Slice((*T)(unsafe.Pointer(&front[0])), n)
}

// Cells returns the number of cells in the region.
func (p *Piece) Cells() int { return p.cells }

func (p *Piece) code(cell int) []int8 { return p.codes[cell*len(p.origin):][:len(p.origin)] }

func (p *Piece) coded(cell int) kernel.Coded {
	return kernel.Coded{Centre: &p.origin[0], Code: &p.codes[cell*len(p.origin)], Step: &p.steps[cell]}
}

// centre sets dst to a cell's centre, rotated, as nearly as its code tells.
func (p *Piece) centre(dst []float32, cell int) {
	copy(dst, p.origin)
	kernel.AddCode(dst, p.code(cell), p.steps[cell])
}
