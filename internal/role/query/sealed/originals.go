package sealed

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/role/query/image"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// originals is a region's local file, with a record for each row. A record holds the row's float32
// vector while the collection's vector cache has room. From the first row that does not fit,
// records hold a rabitq.Refinement instead, and the vector is only in the object store. Every
// record ends with the row's segment.Origin and a checksum.
//
// The file is never synced. It is read with pread, not mapped, so that
// a bad disk gives an error and not a signal.
type originals struct {
	file          *os.File
	dim           int
	refinementLen int
	salt          uint32 // with the row's number it seeds a checksum, so a misplaced row fails too
	// earlier has the salts of the records that earlier processes wrote. Each process has its own, so
	// a record from before a restart cannot pass for another that has since been given its number.
	earlier []saltedRows
	// firstRefined is the first row whose record is a refinement. It is set once at most.
	firstRefined atomic.Uint32
	cachedBytes  int64        // the file's share of Shelf.cachedBytes; only the writer uses it
	trickle      disk.Trickle // only the writer uses it
}

// saltedRows says that the records before a row, back to the previous saltedRows, have a salt.
type saltedRows struct{ end, salt uint32 }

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
	return newOriginals(file, dim), nil
}

func newOriginals(file *os.File, dim int) *originals {
	o := &originals{file: file, dim: dim, refinementLen: rabitq.RefinementLen(dim), salt: rand.Uint32()}
	o.firstRefined.Store(math.MaxUint32)
	return o
}

// adopt takes account of the records that an earlier process wrote for the next block of its image.
func (o *originals) adopt(b *image.Block) {
	first := o.reopenedRows()
	if b.Refined && o.hasVector(first) {
		o.firstRefined.Store(first)
	}
	if n := len(o.earlier); n > 0 && o.earlier[n-1].salt == b.Salt {
		o.earlier = o.earlier[:n-1]
	}
	o.earlier = append(o.earlier, saltedRows{first + uint32(b.Rows), b.Salt})
}

// reopenedRows returns how many records earlier processes wrote.
func (o *originals) reopenedRows() uint32 {
	if len(o.earlier) == 0 {
		return 0
	}
	return o.earlier[len(o.earlier)-1].end
}

// recordedBlocks returns as many of an image's blocks as have all their records in a file of some size.
func recordedBlocks(blocks []image.Block, dim int, size int64) []image.Block {
	o := newOriginals(nil, dim)
	for i := range blocks {
		o.adopt(&blocks[i])
		if o.offset(o.reopenedRows()) > size {
			return blocks[:i]
		}
	}
	return blocks
}

// reopenOriginals opens an earlier process's file, and cuts it to the records of an image's blocks. It checks
// only the last, which a power cut is the likeliest to have spoilt. The others are checked as they are read.
func reopenOriginals(path string, dim int, blocks []image.Block) (*originals, error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	o := newOriginals(file, dim)
	for i := range blocks {
		o.adopt(&blocks[i])
	}
	rows := o.reopenedRows()
	o.trickle.Sent = o.offset(rows)
	err = file.Truncate(o.offset(rows))
	if err == nil && rows > 0 {
		record := make([]float32, o.length(rows-1, rows))
		err = o.read(rows-1, record)
		if err == nil {
			_, _, err = o.verify(rows-1, rows-1, record)
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	o.cachedBytes = o.offset(min(rows, o.firstRefined.Load()))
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
	salt := o.salt
	for _, e := range o.earlier {
		if row < e.end {
			salt = e.salt
			break
		}
	}
	return codec.ExtendChecksum(salt^row, codec.FloatBytes(record[:len(record)-1]))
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

// writeBack has the records before row end sent to the disk, including any that a bulk load left in the page cache.
func (o *originals) writeBack(end uint32) { o.trickle.Grown(o.file, o.offset(end)) }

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
