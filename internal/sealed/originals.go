package sealed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/parcelbright/tidewater/internal/codec"
)

// originals is a local file of a region's float32 vectors, each followed by its
// checksum. It is a cache of the object store: never synced, and never reopened.
// It is read with pread, not mapped, so that a bad disk gives an error and not a signal.
type originals struct {
	file *os.File
	dim  int
	salt uint32 // with the row's number it seeds a checksum, so a misplaced row fails too
}

func createOriginals(path string, dim int) (*originals, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &originals{file, dim, rand.Uint32()}, nil
}

// stride is the length of a stored row, in floats.
func (o *originals) stride() int { return o.dim + 1 }

func (o *originals) offset(row uint32) int64 { return 4 * int64(o.stride()) * int64(row) }

func (o *originals) checksum(row uint32, vec []float32) uint32 {
	return codec.ExtendChecksum(o.salt^row, codec.FloatBytes(vec))
}

// write stores vectors as the rows from first onward, using and returning buf.
func (o *originals) write(first uint32, vectors, buf []float32) ([]float32, error) {
	buf = buf[:0]
	row := first
	for vec := range slices.Chunk(vectors, o.dim) {
		buf = append(append(buf, vec...), math.Float32frombits(o.checksum(row, vec)))
		row++
	}
	_, err := o.file.WriteAt(codec.FloatBytes(buf), o.offset(first))
	return buf, err
}

// read fills buf with the stored rows from first onward, not yet verified.
func (o *originals) read(first uint32, buf []float32) error {
	_, err := o.file.ReadAt(codec.FloatBytes(buf), o.offset(first))
	return err
}

// expect has the disk start on a row that is about to be read.
func (o *originals) expect(row uint32) { readAhead(o.file, o.offset(row), 4*int64(o.stride())) }

// verify returns the vector of a row, from what read put in buf.
func (o *originals) verify(first, row uint32, buf []float32) ([]float32, error) {
	stored := buf[int(row-first)*o.stride():]
	if o.checksum(row, stored[:o.dim]) != math.Float32bits(stored[o.dim]) {
		return nil, fmt.Errorf("row %d of %s fails its checksum", row, o.file.Name())
	}
	return stored[:o.dim], nil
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
