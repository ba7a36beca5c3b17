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

// Share is what one delta holds for some regions.
type Share struct {
	Changed  [][]Changed
	Sections []Section
}

// ReadShare reads a delta's changed keys, and the sections that want approves.
func ReadShare(ctx context.Context, store blob.Store, name string, want func(view.RegionID) bool) (*Share, error) {
	f, err := open(ctx, store, name, deltaFile)
	if err != nil {
		return nil, err
	}
	var s Share
	parts := slices.DeleteFunc(f.parts, func(p part) bool { return p.label != changedLabel && !want(view.RegionID(p.label)) })
	err = f.read(ctx, parts, func(p part, r *codec.Reader) error {
		if p.label == changedLabel {
			s.Changed = append(s.Changed, decodeChanged(r))
		} else {
			s.Sections = append(s.Sections, Section{view.RegionID(p.label), *decodeBlock(r)})
		}
		return f.finish(r)
	})
	return &s, err
}
