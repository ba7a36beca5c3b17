package segment

import (
	"context"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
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
	// shareSpansAtOnce reads a query node's share in one trip. It has a span for each node with which it shares regions, and keeps them all.
	shareSpansAtOnce = 16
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
	return b.put(reserveIfFewRows(ctx, size-changedSize*len(changed)), store, name)
}

// Share is what one delta holds for some regions.
type Share struct {
	Changed  [][]Changed
	Sections []Section
}

// ReadShare reads a delta's changed keys, and the sections that want approves.
func ReadShare(ctx context.Context, store blob.Store, name string, want func(view.RegionID) bool) (*Share, error) {
	return ReadShareAmong(ctx, store, name, want, nil)
}

// ReadShareAmong is ReadShare for a reader that needs only the changes to the keys in a filter, unless that is nil.
func ReadShareAmong(ctx context.Context, store blob.Store, name string, want func(view.RegionID) bool, keys KeyFilter) (*Share, error) {
	d, err := readDelta(ctx, store, name, want)
	if err != nil {
		return nil, err
	}
	s := &Share{Sections: d.sections}
	for _, list := range d.lists {
		var changed []Changed
		if keys == nil {
			changed = decodeChanged(list)
		} else {
			visitChanged(list, func(c *Changed) {
				if keys.MayHave(c.Key.SeededHash()) {
					changed = append(changed, *c)
				}
			})
		}
		s.Changed = append(s.Changed, changed)
		if err := d.file.finish(list); err != nil {
			return nil, err
		}
	}
	return s, nil
}

// rawShare is a Share whose lists of keys have been verified, but not yet decoded.
type rawShare struct {
	file     *file
	lists    []*codec.Reader
	sections []Section
}

// visitChanged passes each changed key to visit. It can be called only once.
func (s *rawShare) visitChanged(visit func(*Changed)) error {
	for _, list := range s.lists {
		visitChanged(list, visit)
		if err := s.file.finish(list); err != nil {
			return err
		}
	}
	return nil
}

func readDelta(ctx context.Context, store blob.Store, name string, want func(view.RegionID) bool) (*rawShare, error) {
	f, err := open(ctx, store, name, deltaFile)
	if err != nil {
		return nil, err
	}
	s := &rawShare{file: f}
	parts := slices.DeleteFunc(f.parts, func(p part) bool { return p.label != changedLabel && !want(view.RegionID(p.label)) })
	err = f.readSpans(ctx, spans(parts), shareSpansAtOnce, func(p part, r *codec.Reader) error {
		if p.label == changedLabel {
			s.lists = append(s.lists, r)
			return nil
		}
		s.sections = append(s.sections, Section{view.RegionID(p.label), *decodeBlock(r)})
		return f.finish(r)
	})
	return s, err
}
