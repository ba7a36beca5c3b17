package segment

import (
	"context"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/view"
)

// Section is the rows that a delta adds to one region. They are live at the end
// of the delta's interval.
type Section struct {
	Region view.RegionID
	Block
}

const (
	// changedLabel marks a part that lists keys. A section's label is its region.
	changedLabel = math.MaxUint32
	// changedPerPart makes about 2 MiB once decoded.
	changedPerPart = 1 << 16
)

// WriteDelta stores a delta file: every key changed in its interval, and at most
// one section for each region. Sections are stored in the order given, and
// neighbours are read in one request, so put those with the same owners together.
func WriteDelta(ctx context.Context, store blob.Store, name string, changed []Changed, sections []Section) error {
	sections = slices.DeleteFunc(slices.Clone(sections), func(s Section) bool { return s.Len() == 0 })
	size := changedSize * len(changed)
	for i := range sections {
		size += sections[i].encodedSize()
	}
	lists := max(1, (len(changed)+changedPerPart-1)/changedPerPart)
	b := newBuilder(deltaFile, lists+len(sections), size)
	for i := range lists {
		list := changed[i*changedPerPart : min(len(changed), (i+1)*changedPerPart)]
		b.add(changedLabel, func(w *codec.Writer) { encodeChanged(w, list) })
	}
	for _, s := range sections {
		b.add(uint32(s.Region), func(w *codec.Writer) { s.encode(w, s.byCell()) })
	}
	return b.put(ctx, store, name)
}

// Delta is a delta file, of which only the directory has been read.
type Delta struct{ file *file }

// OpenDelta reads a delta file's directory.
func OpenDelta(ctx context.Context, store blob.Store, name string) (*Delta, error) {
	f, err := open(ctx, store, name, deltaFile)
	if err != nil {
		return nil, err
	}
	return &Delta{f}, nil
}

// Changed passes the changed keys to visit, which owns them, a batch at a time.
func (d *Delta) Changed(ctx context.Context, visit func([]Changed)) error {
	lists := d.parts(func(label uint32) bool { return label == changedLabel })
	return d.file.read(ctx, lists, func(_ part, r *codec.Reader) error {
		changed := decodeChanged(r)
		if err := d.file.finish(r); err != nil {
			return err
		}
		visit(changed)
		return nil
	})
}

// Sections reads the sections of the regions that want approves, and passes each
// to visit, which owns it. It stops at the first error.
func (d *Delta) Sections(ctx context.Context, want func(view.RegionID) bool, visit func(view.RegionID, *Block) error) error {
	sections := d.parts(func(label uint32) bool { return label != changedLabel && want(view.RegionID(label)) })
	return d.file.read(ctx, sections, func(p part, r *codec.Reader) error {
		block := decodeBlock(r)
		if err := d.file.finish(r); err != nil {
			return err
		}
		return visit(view.RegionID(p.label), block)
	})
}

func (d *Delta) parts(want func(label uint32) bool) (parts []part) {
	for _, p := range d.file.parts {
		if want(p.label) {
			parts = append(parts, p)
		}
	}
	return parts
}
