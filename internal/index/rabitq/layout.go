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
	signs       int // how many of them a short code covers
	blockBytes  int
	recordBytes int
	wide        bool // records hold extended codes, not SQ8 ones
}

func newLayout(dim int) layout {
	width := vector.CodeWidth(dim)
	if width >= wideFrom {
		signs := scannedSigns(width)
		return layout{width, signs, kernel.BlockBytes(signs), int(unsafe.Sizeof(extendedRecord{})) + kernel.PlaneBytes(width, signs), true}
	}
	return layout{width, width, kernel.BlockBytes(width), int(unsafe.Sizeof(record{})) + width, false}
}

// run is a stretch of a cell whose blocks are adjacent, as are its records. It
// ends where the next begins.
type run struct {
	first           int // the position in the cell of its first row
	blocks, records unsafe.Pointer
}

// record precedes a row's SQ8 code. The residual is close to step*code.
type record struct {
	row  uint32
	step float32
}

// noDirection is the step of a zero vector under Cosine.
const noDirection = -1

// block returns the block that holds row n of a cell, which lies in r.
func (l layout) block(r run, n int) *byte {
	return (*byte)(unsafe.Add(r.blocks, uint(n-r.first)/kernel.Lanes*uint(l.blockBytes)))
}

// record returns the record of row n of a cell, which lies in r.
func (l layout) record(r run, n int) *record {
	return (*record)(unsafe.Add(r.records, (n-r.first)*l.recordBytes))
}

func (l layout) recordIn(runs []run, n int) *record { return l.record(runAt(runs, n), n) }

// runAt returns the run that holds row n of a cell.
func runAt(runs []run, n int) run {
	i := 0
	for i+1 < len(runs) && runs[i+1].first <= n {
		i++
	}
	return runs[i]
}

func (l layout) code(r *record) []int8 {
	return unsafe.Slice((*int8)(unsafe.Add(unsafe.Pointer(r), unsafe.Sizeof(*r))), l.width)
}

// bytes returns a record together with its code.
func (l layout) bytes(r *record) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(r)), l.recordBytes)
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }
