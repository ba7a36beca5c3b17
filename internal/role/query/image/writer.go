package image

import (
	"encoding/binary"
	"errors"
	"os"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

const (
	// blockHeader is the size of a block's salt, its count and its flag.
	blockHeader = 9
	// flushBytes is about 400 rows. A seal gives each region of a large collection only a few, and
	// a write for each would cost more than encoding them. Rows that a crash loses are read from the store.
	flushBytes = 64 << 10
)

// Writer appends to an image. It holds no file open. The store normally has its rows too, so after a failure
// the writer deletes it and does no more. It is not safe for concurrent use.
type Writer struct {
	// WriteBack has each write sent to the disk at once, instead of in a burst when the kernel sees fit.
	WriteBack bool

	path    string
	written int64
	sum     uint32
	pending []byte // whole frames, unless the last block's rows are about to be written after them
	failed  bool
}

// Create begins an image at path.
func Create(path string, h Header, c rabitq.Centroids) *Writer {
	w := &Writer{path: path}
	w.frame(h.encode, nil)
	w.frame(func(out *codec.Writer) {
		out.Floats(c.Rotated)
		out.Floats(c.Origin)
		out.Uint32(c.Checksum)
	}, nil)
	return w
}

// Resume cuts the file at path, from which m was parsed, to m's blocks. It returns a writer that appends to those.
func (m *Image) Resume(path string) (*Writer, error) {
	end := m.start
	if n := len(m.Blocks); n > 0 {
		end = m.Blocks[n-1].end
	}
	return &Writer{path: path, written: end.offset, sum: end.sum}, os.Truncate(path, end.offset)
}

// Append adds a block, which it does not keep.
func (w *Writer) Append(b *Block) {
	w.frame(func(out *codec.Writer) {
		out.Uint32(b.Salt)
		out.Uint32(uint32(b.Rows))
		out.Bool(b.Refined)
	}, b.encoded.Buf)
}

// frame adds a frame whose body is what head writes, and then rest.
func (w *Writer) frame(head func(*codec.Writer), rest []byte) {
	if w.failed {
		return
	}
	w.addFrame(head, rest)
	if len(w.pending)+len(rest) < flushBytes {
		w.pending = append(w.pending, rest...)
	} else {
		w.flush(rest)
	}
}

// addFrame adds all of such a frame to w.pending, except rest.
func (w *Writer) addFrame(head func(*codec.Writer), rest []byte) {
	start := len(w.pending)
	out := codec.Writer{Buf: append(w.pending, make([]byte, frameHeader)...)}
	head(&out)
	body := out.Buf[start+frameHeader:]
	w.pending, w.sum = out.Buf, codec.ExtendChecksum(codec.ExtendChecksum(w.sum, body), rest)
	binary.LittleEndian.PutUint32(w.pending[start:], uint32(len(body)+len(rest)))
	binary.LittleEndian.PutUint32(w.pending[start+4:], w.sum)
}

// Flush writes the frames that are still in memory.
func (w *Writer) Flush() {
	if len(w.pending) > 0 {
		w.flush(nil)
	}
}

func (w *Writer) flush(rest []byte) {
	if err := w.write(w.pending, rest); err != nil {
		w.Remove()
	}
	w.pending = nil
}

func (w *Writer) write(head, rest []byte) error {
	start, size := w.written, len(head)+len(rest)
	if err := disk.CheckRoom(w.path, size); err != nil {
		return err
	}
	file, err := os.OpenFile(w.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(head, start)
	if err == nil {
		_, err = file.WriteAt(rest, start+int64(len(head)))
	}
	w.written += int64(size)
	if w.WriteBack {
		_ = disk.WriteBack(file, start, w.written) // A frame that the disk loses fails its checksum.
	}
	return errors.Join(err, file.Close())
}

// Remove deletes the image. If it cannot, the next start will.
func (w *Writer) Remove() {
	w.failed, w.pending = true, nil
	_ = os.Remove(w.path)
	_ = os.Remove(w.path + LivenessSuffix)
}
