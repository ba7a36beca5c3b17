package segment

import (
	"context"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Holding is what a region holds at a view.
type Holding struct {
	Region      // only the live rows, in no particular order
	Dropped int // rows in its files that a later change has killed
}

// Replay returns what each of the regions holds after the deltas, which are those
// of a view that lists the regions. It is the definition of a region's contents:
//
// Start from the base file. Then take each delta that ends after the region's
// Base, oldest first: kill the rows whose keys it lists as changed after Base,
// and then add the region's section.
func Replay(ctx context.Context, store blob.Store, regions []view.Region, deltas []view.Delta) ([]*Holding, error) {
	var holdings []*Holding
	p := newReplay(regions)
	fetch := func(ctx context.Context, region view.Region) (Region, error) { return readBase(ctx, store, region) }
	if err := Ahead(ctx, regions, fetchesAtOnce, fetch, func(_ view.Region, base Region, err error) error {
		p.add(len(holdings), base.Keys)
		p.tracks[len(holdings)].rows = base.Block
		holdings = append(holdings, &Holding{Region: Region{Centres: base.Centres}})
		return err
	}); err != nil {
		return nil, err
	}
	deltas = slices.DeleteFunc(slices.Clone(deltas), func(d view.Delta) bool {
		return !slices.ContainsFunc(regions, func(r view.Region) bool { return d.Through > r.Base })
	})
	if err := p.apply(ctx, store, deltas, nil); err != nil {
		return nil, err
	}
	for i, h := range holdings {
		h.Block, h.Dropped = p.tracks[i].survivors()
	}
	return holdings, nil
}

// readBase returns a region's base file in one block, which has room for the rows added since.
func readBase(ctx context.Context, store blob.Store, region view.Region) (whole Region, err error) {
	base, err := OpenBase(ctx, store, region.File)
	if err != nil {
		return whole, err
	}
	whole.Centres = base.Centres
	err = base.Stream(ctx, func(b *Block, _ Origin) error {
		if whole.Len() == 0 {
			whole.Grow(region.Rows+region.Added, b.Dim())
		}
		for i := range b.Len() {
			whole.addCopy(b.Row(i), b.Cells[i])
		}
		return nil
	})
	return whole, err
}

// MergeDeltas returns the contents of one delta that does to the regions what the
// consecutive deltas do. Sections of other regions are left out. The sections come
// in the order of the regions.
func MergeDeltas(ctx context.Context, store blob.Store, regions []view.Region, deltas []view.Delta) ([]Changed, []Section, error) {
	var changed []Changed
	note := func(c *Changed) {
		if len(changed) == cap(changed) {
			changed = slices.Grow(changed, len(changed)) // append would grow it by only a quarter
		}
		changed = append(changed, *c)
	}
	p := newReplay(regions)
	if err := p.apply(ctx, store, deltas, note); err != nil {
		return nil, nil, err
	}
	sections := make([]Section, len(regions))
	for i, region := range regions {
		sections[i].Region = region.ID
		sections[i].Block, _ = p.tracks[i].survivors()
	}
	return latest(changed), sections, nil
}

// latest leaves, in place, one entry for each key: where it first appears, with its latest time.
func latest(changed []Changed) []Changed {
	// This is a hash table with linear probing, of positions in kept counted from 1.
	slots, kept := make([]int32, 2<<bits.Len(uint(len(changed)))), changed[:0]
	mask := uint64(len(slots) - 1)
	for _, c := range changed {
		at := c.Key.SeededHash() & mask
		for slots[at] != 0 && kept[slots[at]-1].Key != c.Key {
			at = (at + 1) & mask
		}
		if slots[at] == 0 {
			kept = append(kept, c)
			slots[at] = int32(len(kept))
		}
		first := &kept[slots[at]-1]
		first.Time = max(first.Time, c.Time)
	}
	return kept
}
