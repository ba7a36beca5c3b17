package ivf

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// RegionCentroids is one region's share of a Table. It is immutable, and costs far more
// to make than a Table does, so keep it for as long as the centroids stand.
//
// It holds its centroids as a cell holds rows: as signs to scan and bytes to
// rerank, of the rotated difference from their middle.
type RegionCentroids struct {
	cells  int
	origin []float32 // the middle of the centroids, rotated

	// shared says that the biases in blocks include twice the product of the origin with the decoded signs.
	// One table of the query then serves every such region. The others need a table of its offset from their origin.
	shared bool

	blocks  []byte
	codes   []int8
	steps   []float32
	squares []float32 // of the centroids' lengths, in whole lanes
	// exact has the rotated centroids, end to end, if their bytes are too coarse to tell them apart. That
	// happens when a region spans clumps that lie much farther apart than the cells within each.
	exact []float32

	// These are nil unless several cells have the same centroid. See copies.go.
	repeated []repeatedCentroid
	repeats  []cellRange // the cells whose centroid an earlier cell has too
}

// BytesPerCell returns about how much memory a table needs for each cell, with its lineage.
func BytesPerCell(dim int) int {
	const stepAndSquare = 8
	width := vector.CodeWidth(dim)
	return width + stepAndSquare + kernel.BlockBytes(scannedSigns(width))/kernel.Lanes + int(unsafe.Sizeof(Moves{}))
}

// NewRegionCentroids prepares a region's cell centroids, which lie end to end, for
// routing. It does not keep the slice.
func NewRegionCentroids(dim int, centroids []float32) *RegionCentroids {
	p := encodeCentroids(matrix{dim, centroids}, vector.RotationOf(vector.CodeWidth(dim)).Apply)
	p.findRepeats(matrix{dim, centroids})
	return p
}

func encodeCentroids(points matrix, rotate func(v, scratch []float32)) *RegionCentroids {
	n, dim, width := points.len(), points.width, vector.CodeWidth(points.width)
	lanes, blockBytes := kernel.WholeLanes(n), kernel.BlockBytes(scannedSigns(width))
	// A query reads a little of each part, and one allocation puts them on the fewest pages.
	memory := make([]float32, width+2*lanes+(lanes/kernel.Lanes*blockBytes+n*width)/4)
	p := &RegionCentroids{cells: n}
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
	middle, signs := slices.Clone(p.origin), residual[:scannedSigns(width)]
	p.shared = canShareTable(points, middle[:dim])
	rotate(p.origin, scratch)
	for c := range n {
		clear(residual)
		kernel.AddScaled(residual, points.row(c), middle, -1)
		rotate(residual, scratch)
		code := kernel.Encode(p.code(c), residual, kernel.BytePeak)
		norm := float32(math.Sqrt(float64(code.Exact)))
		bias := code.Exact
		if p.shared {
			bias += 2 * norm * vector.SignWeight(len(signs), width) * kernel.SignDot(signs, p.origin)
		}
		kernel.SetBlock(p.blocks[c/kernel.Lanes*blockBytes:], c%kernel.Lanes, signs, bias, norm)
		p.steps[c], p.squares[c] = code.Step, kernel.Dot(points.row(c), points.row(c))
	}
	if p.needsFloats() {
		p.exact = make([]float32, n*width)
		for c := range n {
			copy(p.exact[c*width:], points.row(c))
			rotate(p.exact[c*width:][:width], scratch)
		}
	}
	return p
}

// scannedSigns returns how many of a centroid's signs a search scans. From a width of 512,
// half of them say as much as all do at 128. See journal/search/cheaper-routing.md.
func scannedSigns(width int) int {
	if width >= 512 {
		return width / 2 &^ 31
	}
	return width
}

// canShareTable reports whether a region's middle is so near zero, compared with the distance to most of its
// centroids, that rounding the query itself adds little to the error of their signs.
func canShareTable(points matrix, middle []float32) bool {
	const maxOffset = 3
	square, far := kernel.Dot(middle, middle), 0
	for c := range points.len() {
		if maxOffset*maxOffset*kernel.SquaredL2(points.row(c), middle) > square {
			far++
		}
	}
	return 8*far >= 7*points.len()
}

// needsFloatsWithin is a multiple of the squared rounding error of a centroid's bytes.
const needsFloatsWithin = 16

// needsFloats reports whether any two centroids lie so close together that rounding matters.
func (p *RegionCentroids) needsFloats() bool {
	type entry struct {
		cell  int
		first float32 // coordinate
	}
	width, entries := len(p.origin), make([]entry, p.cells)
	for c := range entries {
		entries[c] = entry{c, p.steps[c] * float32(p.code(c)[0])}
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Compare(a.first, b.first) })
	centroid := make([]float32, width)
	for i, e := range entries {
		limit := needsFloatsWithin * float32(width) * p.steps[e.cell] * p.steps[e.cell] / 12
		p.centroid(centroid, e.cell)
		for _, other := range entries[i+1:] {
			if gap := other.first - e.first; gap*gap > limit {
				break
			}
			if kernel.CodeL2(centroid, p.origin, p.code(other.cell), p.steps[other.cell]) < limit {
				return true
			}
		}
	}
	return false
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
func (p *RegionCentroids) Cells() int { return p.cells }

func (p *RegionCentroids) code(cell int) []int8 { return p.codes[cell*len(p.origin):][:len(p.origin)] }

// noStep is the step of a code that adds nothing to its centroid.
var noStep float32

func (p *RegionCentroids) coded(cell int) kernel.Coded {
	if p.exact != nil {
		return kernel.Coded{Centroid: &p.exact[cell*len(p.origin)], Code: &p.codes[cell*len(p.origin)], Step: &noStep}
	}
	return kernel.Coded{Centroid: &p.origin[0], Code: &p.codes[cell*len(p.origin)], Step: &p.steps[cell]}
}

// centroid sets dst to a cell's centroid, rotated, as nearly as its code tells.
func (p *RegionCentroids) centroid(dst []float32, cell int) {
	if p.exact != nil {
		copy(dst, p.exact[cell*len(p.origin):][:len(p.origin)])
		return
	}
	copy(dst, p.origin)
	kernel.AddCode(dst, p.code(cell), p.steps[cell])
}

// squareTo returns the squared distance from a rotated point to a cell's centroid.
func (p *RegionCentroids) squareTo(point []float32, cell uint32) float32 {
	if p.exact != nil {
		return kernel.SquaredL2(point, p.exact[int(cell)*len(p.origin):][:len(p.origin)])
	}
	return kernel.CodeL2(point, p.origin, p.code(int(cell)), p.steps[cell])
}
