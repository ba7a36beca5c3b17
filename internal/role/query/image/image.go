// Package image reads and writes a region's image: the file on a query node's disk that has the
// region's encoded rows, so that a restart need not fetch and encode them again.
//
// An image is a series of frames, and is only appended to. It is never synced, so any part
// may be lost or damaged, and a reader gets the frames before the first bad one.
//
//	frame    the body's length, a CRC of all the bodies so far, and the body
//	bodies   the Header, the centroids, and then any number of Blocks
//
// Invariant: an image does not say which of its rows are live. The object store does,
// and the Liveness beside an image is believed only when the store's files are damaged.
package image

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/segment"
)

// ErrUnusable means that an image is damaged from its start, or is of another format. It is never migrated.
var ErrUnusable = errors.New("the image is unusable")

const (
	// version numbers the layout of an image, and that of the file of vectors that goes with it.
	version     = 1
	frameHeader = 8
	// maxHeader is more than a header's frame takes, since a base file's name has under 100 bytes.
	maxHeader = 1024
)

// Header says what an image is of.
type Header struct {
	File   string // the region's base file, whose name is never used twice
	Dim    int
	Metric vector.Metric // of the codes
}

func (h Header) encode(w *codec.Writer) {
	w.Uint(version)
	w.Uint(rabitq.Format)
	w.Text(h.File)
	w.Uint(uint64(h.Dim))
	w.Uint(uint64(h.Metric))
}

func decodeHeader(body []byte) (Header, error) {
	r := codec.NewReader(body)
	if layout, format := r.Uint(), r.Uint(); layout != version || format != rabitq.Format {
		return Header{}, fmt.Errorf("%w: its header is damaged, or of another format", ErrUnusable)
	}
	h := Header{File: r.Text(), Dim: int(r.Uint()), Metric: vector.Metric(r.Uint())}
	if err := r.Finish(); err != nil {
		return Header{}, fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	return h, nil
}

// Row is what an image has of one row.
type Row struct {
	Key         schema.Key
	Attrs       []byte
	Fingerprint vector.Fingerprint
	Origin      segment.Origin
	Cell        uint32
	Codes       []byte
}

// Block is some consecutive rows. Each also has a record in the region's file of vectors.
type Block struct {
	Salt    uint32 // of those records' checksums
	Refined bool   // they hold refinements, and not vectors
	Rows    int

	encoded codec.Writer
	origin  segment.Origin // of the last row, from which the next is a step
	end     position
}

// Reset empties a block, and keeps its memory.
func (b *Block) Reset(salt uint32, refined bool) {
	*b = Block{Salt: salt, Refined: refined, encoded: codec.Writer{Buf: b.encoded.Buf[:0]}}
}

// Add copies a row into the block.
func (b *Block) Add(row Row) {
	w := &b.encoded
	row.Key.Encode(w)
	w.Bytes(row.Attrs)
	w.Uint32(uint32(row.Fingerprint))
	w.Int(int64(row.Origin - b.origin))
	w.Uint(uint64(row.Cell))
	w.Bytes(row.Codes)
	b.origin = row.Origin
	b.Rows++
}

// Visit passes each row to visit, in order. The row points into the block.
func (b *Block) Visit(visit func(*Row)) error {
	r := codec.NewReader(b.encoded.Buf)
	var row Row
	for range b.Rows {
		row.Key.Decode(r)
		row.Attrs = r.Bytes()
		row.Fingerprint = vector.Fingerprint(r.Uint32())
		row.Origin += segment.Origin(r.Int())
		row.Cell = uint32(r.Uint())
		row.Codes = r.Bytes()
		if r.Err() != nil {
			break
		}
		visit(&row)
	}
	return r.Finish()
}

// position is a boundary between frames.
type position struct {
	offset int64
	sum    uint32 // of the bodies before it
}

// next returns the body of the frame at p, and moves p past it. It reports false if there is no sound frame.
func (p *position) next(data []byte) (body []byte, sound bool) {
	rest := data[p.offset:]
	if len(rest) < frameHeader {
		return nil, false
	}
	size := int64(binary.LittleEndian.Uint32(rest))
	if size == 0 || size > int64(len(rest)-frameHeader) {
		return nil, false
	}
	body = rest[frameHeader:][:size]
	sum := codec.ExtendChecksum(p.sum, body)
	if sum != binary.LittleEndian.Uint32(rest[4:]) {
		return nil, false
	}
	*p = position{p.offset + frameHeader + size, sum}
	return body, true
}

// Image is the sound part of an image's file.
type Image struct {
	Header
	Centroids rabitq.Centroids
	// Blocks may be shortened, to have Resume discard the last ones.
	Blocks []Block

	start position // of the first block
}

// ReadHeader returns the header of the image at path.
func ReadHeader(path string) (Header, error) {
	file, err := os.Open(path)
	if err != nil {
		return Header{}, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxHeader))
	if err != nil {
		return Header{}, err
	}
	body, _ := new(position).next(data)
	return decodeHeader(body)
}

// Parse returns the image in a file's bytes, into which it points.
func Parse(data []byte) (*Image, error) {
	var at position
	body, _ := at.next(data)
	header, err := decodeHeader(body)
	if err != nil {
		return nil, err
	}
	body, _ = at.next(data)
	r := codec.NewReader(body)
	m := &Image{Header: header, Centroids: rabitq.Centroids{Rotated: r.Floats(), Origin: r.Floats(), Checksum: r.Uint32()}, start: at}
	if r.Finish() != nil {
		return nil, fmt.Errorf("%w: its centroids are damaged", ErrUnusable)
	}
	if len(m.Centroids.Origin) == 0 {
		m.Centroids.Origin = nil
	}
	for {
		body, sound := at.next(data)
		if !sound || len(body) < blockHeader {
			return m, nil
		}
		r := codec.NewReader(body)
		block := Block{Salt: r.Uint32(), Rows: int(r.Uint32()), Refined: r.Bool(), end: at}
		block.encoded.Buf = body[blockHeader:]
		m.Blocks = append(m.Blocks, block)
	}
}
