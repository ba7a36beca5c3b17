package sealed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// originals is a region's local file, with a record for each row. A record holds the row's float32
// vector while the collection's vector cache has room. From the first row that does not fit,
// records hold a rabitq.Refinement instead, and the vector is only in the object store. Every
// record ends with the row's segment.Origin and a checksum.
//
// The file is never synced, and never reopened. It is read with pread, not mapped, so that
// a bad disk gives an error and not a signal.
type originals struct {
	file          *os.File
	dim           int
	refinementLen int
	salt          uint32 // with the row's number it seeds a checksum, so a misplaced row fails too
	// firstRefined is the first row whose record is a refinement. It is set once at most.
	firstRefined atomic.Uint32
	cachedBytes  int64 // the file's share of Shelf.cachedBytes; only the writer uses it
	writtenBack  int64 // the offset up to which writeback has been started; only the writer uses it
}

// trailerLen is the length of a record's origin and checksum, in floats.
const trailerLen = 3

func createOriginals(path string, dim int) (*originals, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	o := &originals{file: file, dim: dim, refinementLen: rabitq.RefinementLen(dim), salt: rand.Uint32()}
	o.firstRefined.Store(math.MaxUint32)
	return o, nil
}

// hasVector reports whether a row's record holds its original vector.
func (o *originals) hasVector(row uint32) bool { return row < o.firstRefined.Load() }

// stride is the length of a record that holds a vector, in floats.
func (o *originals) stride() int { return o.dim + trailerLen }

// length returns the length of the records from first up to end, in floats.
func (o *originals) length(first, end uint32) int {
	boundary := min(max(first, o.firstRefined.Load()), end)
	return int(boundary-first)*o.stride() + int(end-boundary)*(o.refinementLen+trailerLen)
}

func (o *originals) offset(row uint32) int64 { return 4 * int64(o.length(0, row)) }

func (o *originals) checksum(row uint32, record []float32) uint32 {
	return codec.ExtendChecksum(o.salt^row, codec.FloatBytes(record[:len(record)-1]))
}

// seal fills in the trailer of a record.
func (o *originals) seal(row uint32, record []float32, origin segment.Origin) {
	trailer := record[len(record)-trailerLen:]
	trailer[0], trailer[1] = math.Float32frombits(uint32(origin)), math.Float32frombits(uint32(origin>>32))
	trailer[2] = math.Float32frombits(o.checksum(row, record))
}

// write stores the records of the rows from first onward.
func (o *originals) write(first uint32, records []float32) error {
	_, err := o.file.WriteAt(codec.FloatBytes(records), o.offset(first))
	return err
}

// writeBack sends the records before row end to the disk, including any that a bulk load left in
// the page cache. It has no use for errors: a record that the disk lost fails its checksum.
func (o *originals) writeBack(end uint32) {
	offset := o.offset(end)
	_ = disk.WriteBack(o.file, o.writtenBack, offset)
	o.writtenBack = offset
}

// read fills buf with the records from first onward, not yet verified.
func (o *originals) read(first uint32, buf []float32) error {
	_, err := o.file.ReadAt(codec.FloatBytes(buf), o.offset(first))
	return err
}

// expect has the disk start on a row that is about to be read.
func (o *originals) expect(row uint32) {
	readAhead(o.file, o.offset(row), 4*int64(o.length(row, row+1)))
}

// verify returns a row's vector or refinement, and its origin, from what read put in buf.
func (o *originals) verify(first, row uint32, buf []float32) ([]float32, segment.Origin, error) {
	record := buf[o.length(first, row):][:o.length(row, row+1)]
	body, trailer := record[:len(record)-trailerLen], record[len(record)-trailerLen:]
	if o.checksum(row, record) != math.Float32bits(trailer[2]) {
		return nil, 0, fmt.Errorf("row %d of %s fails its checksum", row, o.file.Name())
	}
	return body, segment.Origin(math.Float32bits(trailer[0])) | segment.Origin(math.Float32bits(trailer[1]))<<32, nil
}

// readCached is like read, but reports false instead of waiting for the disk or failing.
func (o *originals) readCached(first uint32, buf []float32) bool {
	return readCached(o.file, codec.FloatBytes(buf), o.offset(first))
}

// remove has no use for errors: whatever it leaves goes at the next start.
func (o *originals) remove() {
	_ = o.file.Close()
	_ = os.Remove(o.file.Name())
}
