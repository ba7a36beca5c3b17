package rabitq

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"unsafe"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

// This file copies an index to another node without its rows' vectors.
//
// The formats are the same on every processor, but two processors may round differently when they
// encode. So everything that a row's record depends on is copied bit for bit, and not derived
// again: the centroids after rotation, and each row's refinement along with its SQ8 code.
//
// The checksums are made when the centroids or the row are first encoded, and every copy keeps
// them. Memory that has changed since then is therefore noticed, however many nodes it has been on.

// ErrCorrupt means that centroids or codes are not what they were when they were encoded.
var ErrCorrupt = errors.New("the codes fail their checksum")

// Centroids is what an index's codes are relative to.
type Centroids struct {
	Rotated  []float32 // one for each cell, end to end
	Origin   []float32 // see Index.origin
	Checksum uint32
}

func (c Centroids) checksum() uint32 {
	return codec.ExtendChecksum(codec.Checksum(codec.FloatBytes(c.Rotated)), codec.FloatBytes(c.Origin))
}

// ExportCentroids returns the index's centroids, which the caller must not change.
func (x *Index) ExportCentroids() (Centroids, error) {
	c := Centroids{x.centroids, x.origin, x.centroidChecksum}
	if c.checksum() != c.Checksum {
		return Centroids{}, fmt.Errorf("centroids: %w", ErrCorrupt)
	}
	return c, nil
}

// NewFromExport returns an empty index with the centroids of another, which has the same
// metric and dimension. It keeps the slices.
func NewFromExport(metric vector.Metric, dim int, c Centroids) (*Index, error) {
	width := vector.CodeWidth(dim)
	if len(c.Rotated)%width != 0 || c.Origin != nil && len(c.Origin) != width || c.checksum() != c.Checksum {
		return nil, fmt.Errorf("centroids: %w", ErrCorrupt)
	}
	x := newIndex(metric, dim, c.Rotated)
	x.origin, x.centroidChecksum = c.Origin, c.Checksum
	return x, nil
}

// EncodedRow is all that a node keeps of a vector: its Refinement, and then its record without
// the row number. The short code is derived from the record.
type EncodedRow []float32

// rowNumberBytes is the size of the first field of a record, which differs between copies of a row.
const rowNumberBytes = int(unsafe.Offsetof(record{}.step))

// EncodedLen returns the length of an EncodedRow of the index.
func (x *Index) EncodedLen() int { return x.refinementLen() + x.codesBytes()/4 }

func (l layout) codesBytes() int { return l.recordBytes - rowNumberBytes }

// codes returns the part of a record that an EncodedRow has.
func (l layout) codes(r *record) []byte { return l.bytes(r)[rowNumberBytes:] }

// Split returns the two parts of an encoded row.
func (x *Index) Split(e EncodedRow) (r Refinement, codes []byte) {
	return Refinement(e[:x.refinementLen()]), codec.FloatBytes(e[x.refinementLen():])
}

// Position says where a row's codes are. Place is negative if the index does not have the row.
type Position struct{ Cell, Place int32 }

// Locate returns the positions of the rows from first up to end. It may run during an Add.
func (x *Index) Locate(first, end uint32) []Position {
	positions := slices.Repeat([]Position{{Place: -1}}, int(end-first))
	for cell := range x.cells {
		rows := x.Rows(cell)
		runs := x.cells[cell].runs()
		start := sort.Search(rows, func(n int) bool { return x.recordIn(runs, n).row >= first })
		for place := start; place < rows; place++ {
			row := x.recordIn(runs, place).row
			if row < first || row >= end {
				break
			}
			positions[row-first] = Position{int32(cell), int32(place)}
		}
	}
	return positions
}

// ExportRow fills dst with the row at a position, given its refinement. It may run during an Add.
func (x *Index) ExportRow(dst EncodedRow, at Position, refinement Refinement) error {
	head, codes := x.Split(dst)
	copy(head, refinement)
	copy(codes, x.codes(x.recordIn(x.cells[at.Cell].runs(), int(at.Place))))
	return x.Verify(int(at.Cell), dst)
}

// Verify checks that a row's codes and its cell are the ones that its refinement was made with.
func (x *Index) Verify(cell int, e EncodedRow) error {
	refinement, codes := x.Split(e)
	if header := refinement.header(); int(header.cell) != cell || header.codes != codec.Checksum(codes) {
		return ErrCorrupt
	}
	return nil
}

// AddEncoded is Add for a row that has been exported from an index with the same centroids.
func (x *Index) AddEncoded(cell int, row uint32, e EncodedRow) {
	_, codes := x.Split(e)
	x.AddCodes(cell, row, codes)
}

// checksumCodes returns the checksum of the codes that Add would make of x.residual.
func (x *Index) checksumCodes(cell int, directionless bool) uint32 {
	x.spare = vector.Resize(x.spare, x.recordBytes/4)
	r := (*record)(unsafe.Pointer(&x.spare[0]))
	x.encode(r, cell, directionless)
	return codec.Checksum(x.codes(r))
}
