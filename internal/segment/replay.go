package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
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
	fetch := func(ctx context.Context, region view.Region) (wholeBase, error) {
		return readBase(ctx, store, region.File)
	}
	if err := Ahead(ctx, regions, fetchesAtOnce, fetch, func(_ view.Region, base wholeBase, err error) error {
		for _, b := range base.blocks {
			p.add(len(holdings), b)
		}
		holdings = append(holdings, &Holding{Region: Region{Centres: base.centres}})
		return err
	}); err != nil {
		return nil, err
	}
	deltas = slices.DeleteFunc(slices.Clone(deltas), func(d view.Delta) bool {
		return !slices.ContainsFunc(regions, func(r view.Region) bool { return d.Through > r.Base })
	})
	if err := p.apply(ctx, store, deltas, func([]Changed) {}); err != nil {
		return nil, err
	}
	for i, h := range holdings {
		h.Block, h.Dropped = p.tracks[i].survivors()
	}
	return holdings, nil
}

type wholeBase struct {
	centres []float32
	blocks  []*Block
}

func readBase(ctx context.Context, store blob.Store, name string) (whole wholeBase, err error) {
	base, err := OpenBase(ctx, store, name)
	if err != nil {
		return whole, err
	}
	whole.centres = base.Centres
	err = base.Blocks(ctx, func(b *Block) error { whole.blocks = append(whole.blocks, b); return nil })
	return whole, err
}

// MergeDeltas returns the contents of one delta that does to the regions what the
// consecutive deltas do. Sections of other regions are left out. The sections come
// in the order of the regions.
func MergeDeltas(ctx context.Context, store blob.Store, regions []view.Region, deltas []view.Delta) ([]Changed, []Section, error) {
	var changed []Changed
	position := map[schema.Key]int{}
	note := func(batch []Changed) {
		for _, c := range batch {
			if i, ok := position[c.Key]; ok {
				changed[i].Time = max(changed[i].Time, c.Time)
			} else {
				position[c.Key], changed = len(changed), append(changed, c)
			}
		}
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
	return changed, sections, nil
}
