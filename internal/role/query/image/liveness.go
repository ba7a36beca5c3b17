package image

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// LivenessSuffix follows an image's name in that of its Liveness. The file is one frame, and is overwritten in place.
const LivenessSuffix = ".live"

// Liveness says which of an image's rows were live at a published frontier.
type Liveness struct {
	Through  hlc.Timestamp
	Reverted view.Number // of the views that it holds for
	Digest   uint32      // of the live rows
	Buried   int         // dead rows that the region's files have, and the image lacks
	Live     []uint64    // a bit for each row
}

// SaveLiveness records l for the image as it now is. A failure leaves the older record, or one that fails its checksum.
func (w *Writer) SaveLiveness(l Liveness) error {
	w.Flush()
	if w.failed {
		return nil
	}
	var record Writer
	record.addFrame(func(out *codec.Writer) {
		out.Int(w.written)
		out.Uint32(w.sum)
		out.Uint(uint64(l.Through))
		out.Uint(uint64(l.Reverted))
		out.Uint32(l.Digest)
		out.Uint(uint64(l.Buried))
		out.Count(len(l.Live))
		for _, word := range l.Live {
			out.Uint64(word)
		}
	}, nil)
	file, err := os.OpenFile(w.path+LivenessSuffix, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(record.pending)
	return errors.Join(err, file.Close())
}

// ReadLiveness returns the record of the image at path, from which m was parsed, and drops the blocks that came after it.
// It fails with ErrUnusable unless m begins with the very bytes that the record was saved for.
func (m *Image) ReadLiveness(path string) (Liveness, error) {
	data, err := os.ReadFile(path + LivenessSuffix)
	if err != nil {
		return Liveness{}, err
	}
	body, _ := new(position).next(data)
	r := codec.NewReader(body)
	end := position{offset: r.Int(), sum: r.Uint32()}
	l := Liveness{Through: hlc.Timestamp(r.Uint()), Reverted: view.Number(r.Uint()), Digest: r.Uint32(), Buried: int(r.Uint())}
	l.Live = make([]uint64, r.Count(8))
	for i := range l.Live {
		l.Live[i] = r.Uint64()
	}
	last := slices.IndexFunc(m.Blocks, func(b Block) bool { return b.end == end })
	if r.Finish() != nil || last < 0 && end != m.start {
		return Liveness{}, fmt.Errorf("%w: it does not match its record of live rows", ErrUnusable)
	}
	m.Blocks = m.Blocks[:last+1]
	return l, nil
}
