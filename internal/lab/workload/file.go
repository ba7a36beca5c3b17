package workload

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/vector"
)

const (
	// heldOut is the share of a file, from its end, that supplies the queries.
	heldOut = 0.1
	// blur is the noise, relative to a vector's length, that keeps a reused
	// vector from being a literal repeat.
	blur = 0.05
)

// dataSet is a Source of vectors from a file. Once a run has used up the rows
// it goes through them again, blurred.
type dataSet struct {
	seed          uint64
	dim           int
	rows, queries []float32
}

// Open reads a data set in fvecs format, or in the IDX format of Fashion-MNIST's
// images. The file may be gzipped. Its last tenth supplies the queries.
func Open(path string, seed uint64) (Source, error) {
	raw, err := readFile(path)
	if err != nil {
		return nil, err
	}
	vectors, dim, err := decode(raw)
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	rows := int(float64(len(vectors)/dim) * (1 - heldOut))
	if rows == 0 {
		return nil, fmt.Errorf("%s has too few vectors for both rows and queries", path)
	}
	return &dataSet{seed: seed, dim: dim, rows: vectors[:rows*dim], queries: vectors[rows*dim:]}, nil
}

func readFile(path string) ([]byte, error) {
	raw, err := os.ReadFile(path)
	if err != nil || !strings.HasSuffix(path, ".gz") {
		return raw, err
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(raw))
	if err != nil {
		return nil, fmt.Errorf("reading %s: %w", path, err)
	}
	return io.ReadAll(unzipped)
}

var errFormat = errors.New("not a whole fvecs file or IDX file of images")

func decode(raw []byte) (vectors []float32, dim int, err error) {
	const idxImages = "\x00\x00\x08\x03" // unsigned bytes, in three dimensions
	if bytes.HasPrefix(raw, []byte(idxImages)) {
		return decodeIDX(raw)
	}
	return decodeFvecs(raw)
}

// decodeIDX reads a header of magic, count, height and width, then the pixels.
func decodeIDX(raw []byte) (vectors []float32, dim int, err error) {
	const header = 16
	if len(raw) <= header {
		return nil, 0, errFormat
	}
	field := func(i int) uint64 { return uint64(binary.BigEndian.Uint32(raw[4*i:])) }
	pixels, size := uint64(len(raw)-header), field(2)*field(3)
	if size == 0 || pixels%size != 0 || pixels/size != field(1) {
		return nil, 0, errFormat
	}
	vectors = make([]float32, pixels)
	for i, pixel := range raw[header:] {
		vectors[i] = float32(pixel)
	}
	return vectors, int(size), nil
}

// decodeFvecs reads records that each hold a dimension and so many floats.
func decodeFvecs(raw []byte) (vectors []float32, dim int, err error) {
	if len(raw) < 4 {
		return nil, 0, errFormat
	}
	dim = int(binary.LittleEndian.Uint32(raw))
	if dim == 0 || len(raw)%(4*(dim+1)) != 0 {
		return nil, 0, errFormat
	}
	vectors = make([]float32, 0, len(raw)/4)
	for i := range len(raw) / 4 {
		word := binary.LittleEndian.Uint32(raw[4*i:])
		if i%(dim+1) != 0 {
			vectors = append(vectors, math.Float32frombits(word))
		} else if int(word) != dim {
			return nil, 0, errFormat
		}
	}
	return vectors, dim, nil
}

func (d *dataSet) Dim() int { return d.dim }

func (d *dataSet) AppendRow(dst []float32, n uint64) []float32 {
	count := uint64(len(d.rows) / d.dim)
	row := d.rows[int(n%count)*d.dim:][:d.dim]
	if n < count {
		return append(dst, row...)
	}
	r := newRandom(d.seed, forRow, n)
	return appendBlurred(dst, row, &r)
}

func (d *dataSet) AppendQuery(dst []float32, n, _ uint64) []float32 {
	r := newRandom(d.seed, forQuery, n)
	count := len(d.queries) / d.dim
	// The seed decides which queries are the popular ones.
	topic := (Zipf(r.uniform(), count) + int(codec.Mix(d.seed)%uint64(count))) % count
	return appendBlurred(dst, d.queries[topic*d.dim:][:d.dim], &r)
}

func appendBlurred(dst, v []float32, r *random) []float32 {
	dst = append(dst, v...)
	r.addNormal(dst[len(dst)-len(v):], float32(blur*math.Sqrt(float64(vector.Dot(v, v))/float64(len(v)))))
	return dst
}

// DistinctRows returns how many rows a source has before it begins to repeat them.
func DistinctRows(s Source) int {
	if d, finite := s.(*dataSet); finite {
		return len(d.rows) / d.dim
	}
	return math.MaxInt
}
