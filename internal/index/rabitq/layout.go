package rabitq

import (
	"math"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
)

// layout says where the codes of a row lie. Memory is handed out for
// kernel.Lanes rows at a time: a block of short codes, and a record for each.
type layout struct {
	width       int // dimensions after padding
	blockBytes  int
	short       shortCode
	recordBytes int
	wide        bool // records hold extended codes, not SQ8 ones
}

func newLayout(dim int) layout {
	width := vector.CodeWidth(dim)
	l := layout{width: width, short: newShortCode(width), recordBytes: int(unsafe.Sizeof(record{})) + width}
	l.blockBytes = kernel.BlockBytes(l.short.bits)
	if width >= wideFrom {
		l.wide, l.recordBytes = true, int(unsafe.Sizeof(extendedRecord{}))+kernel.PlaneBytes(width)
	}
	return l
}

// run is a stretch of a cell whose blocks are adjacent, as are its records. It
// ends where the next begins.
type run struct {
	blocks  unsafe.Pointer
	first   int32 // the position in the cell of its first row
	records int32 // how many bytes after the blocks they begin
}

// secondBegins reports whether the second of some runs begins at row n.
func secondBegins(runs []run, n int) bool { return len(runs) > 1 && int(runs[1].first) == n }

// record precedes a row's SQ8 code. The residual is close to step*code.
type record struct {
	row  uint32
	step float32
	norm float32 // of the residual
}

// noDirection is the step of a zero vector under Cosine.
const noDirection = -1

// block returns the block that holds row n of a cell, which lies in r.
func (l layout) block(r run, n int) *byte {
	return (*byte)(unsafe.Add(r.blocks, uint(n-int(r.first))/kernel.Lanes*uint(l.blockBytes)))
}

// record returns the record of row n of a cell, which lies in r.
func (l layout) record(r run, n int) *record {
	return (*record)(unsafe.Add(r.blocks, int(r.records)+(n-int(r.first))*l.recordBytes))
}

func (l layout) recordIn(runs []run, n int) *record { return l.record(runAt(runs, n), n) }

// runAt returns the run that holds row n of a cell.
func runAt(runs []run, n int) run {
	i := 0
	for i+1 < len(runs) && int(runs[i+1].first) <= n {
		i++
	}
	return runs[i]
}

func (l layout) code(r *record) []int8 {
	return unsafe.Slice((*int8)(unsafe.Add(unsafe.Pointer(r), unsafe.Sizeof(*r))), l.width)
}

// integers returns the code that a record's step multiplies. That of a wide row is expanded into buffer.
func (l layout) integers(r *record, buffer *[]int8) []int8 {
	if !l.wide {
		return l.code(r)
	}
	*buffer = vector.Resize(*buffer, l.width)
	kernel.Expand(*buffer, l.planes(r))
	return *buffer
}

// A cell's centroid is copied to just before its first block, so that a scan reads both from the same
// pages. A narrow row's rerank needs it exactly. A wide row's does not, so there the copy is an SQ8 code,
// followed by its step in a cache line of its own.

// centroidBytes returns the size of that copy.
func (l layout) centroidBytes() int {
	if l.wide {
		return (l.width + 4 + 63) &^ 63
	}
	return 4 * l.width
}

func (l layout) roundedCentroid(stored unsafe.Pointer) (code []int8, step *float32) {
	return unsafe.Slice((*int8)(stored), l.width), (*float32)(unsafe.Add(stored, l.width))
}

// bytes returns a record together with its code.
func (l layout) bytes(r *record) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), l.recordBytes)
}

func hypot(a, b float32) float32 {
	return float32(math.Sqrt(float64(a)*float64(a) + float64(b)*float64(b)))
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
