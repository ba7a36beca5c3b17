package router

import (
	"math"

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
	n, width := len(centres)/dim, vector.CodeWidth(dim)
	lanes, blockBytes := kernel.WholeLanes(n), kernel.BlockBytes(width)
	p := &Piece{
		cells: n, origin: make([]float32, width), blocks: make([]byte, lanes/kernel.Lanes*blockBytes),
		codes: make([]int8, n*width), steps: make([]float32, n), squares: make([]float32, lanes),
	}
	if n == 0 {
		return p
	}
	rotation, residual, scratch := vector.RotationOf(width), make([]float32, width), make([]float32, width)
	points := matrix{dim, centres}
	vector.Middle(p.origin[:dim], n, points.row)
	for c := range n {
		clear(residual)
		kernel.AddScaled(residual, points.row(c), p.origin, -1)
		rotation.Apply(residual, scratch)
		code := kernel.Encode(p.code(c), residual, kernel.BytePeak)
		norm := float32(math.Sqrt(float64(code.Exact)))
		kernel.SetBlock(p.blocks[c/kernel.Lanes*blockBytes:], c%kernel.Lanes, residual, code.Exact, norm)
		p.steps[c], p.squares[c] = code.Step, kernel.Dot(points.row(c), points.row(c))
	}
	rotation.Apply(p.origin, scratch)
	return p
}

// Cells returns the number of cells in the region.
func (p *Piece) Cells() int { return p.cells }

func (p *Piece) code(cell int) []int8 { return p.codes[cell*len(p.origin):][:len(p.origin)] }

// centre sets dst to a cell's centre, rotated, as nearly as its code tells.
func (p *Piece) centre(dst []float32, cell int) {
	step := p.steps[cell]
	for i, c := range p.code(cell) {
		dst[i] = p.origin[i] + step*float32(c)
	}
}
