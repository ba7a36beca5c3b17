package segment

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Holding is what a region holds at a view.
type Holding struct {
	Region      // only the live rows, in no particular order
	Dropped int // rows in its files that a later change has killed
}

// Replay returns what each of some regions holds in a view that lists them. It is the definition of a region's contents:
//
// Start from the base file and the runs of the region's checkpoints, less the rows in the newest one's deletion vector.
// Then take each delta that ends after that checkpoint, or after Base if there is none, oldest first: kill
// the rows whose keys it lists as changed since then, and then add the region's section.
func Replay(ctx context.Context, store blob.Store, regions []view.Region, v *view.View) ([]*Holding, error) {
	stored, err := OpenStored(ctx, store, regions, v.Checkpoints)
	if err != nil {
		return nil, err
	}
	regions = resumed(regions, stored)
	deltas, err := deltasFor(regions, v.Deltas)
	if err != nil {
		return nil, err
	}
	p, indexes := newReplay(regions), make([]int, len(regions))
	for i := range indexes {
		indexes[i] = i
	}
	fetch := func(ctx context.Context, i int) (Block, error) {
		return stored[i].readLive(ctx, regions[i].Rows+regions[i].Added-stored[i].DeadRows())
	}
	if err := Ahead(ctx, indexes, fetchesAtOnce, fetch, func(i int, live Block, err error) error {
		p.add(i, live.Keys)
		p.tracks[i].rows = live
		return err
	}); err != nil {
		return nil, err
	}
	if err := p.apply(ctx, store, deltas, nil); err != nil {
		return nil, err
	}
	holdings := make([]*Holding, len(regions))
	for i, s := range stored {
		live, dropped := p.tracks[i].survivors()
		holdings[i] = &Holding{Region{Centres: s.Base.Centres, Block: live}, s.DeadRows() + dropped}
	}
	return holdings, nil
}

// resumed returns the regions as a replay takes them, with their newest checkpoints as their bases.
func resumed(regions []view.Region, stored []*Stored) []view.Region {
	regions = slices.Clone(regions)
	for i, s := range stored {
		regions[i].Base = s.Through
	}
	return regions
}

// deltasFor returns those of some consecutive deltas that end after any of the regions' bases.
func deltasFor(regions []view.Region, deltas []view.Delta) ([]view.Delta, error) {
	oldest := hlc.Max
	for i := range regions {
		oldest = min(oldest, regions[i].Base)
	}
	deltas = (&view.View{Deltas: deltas}).DeltasAfter(oldest)
	if len(deltas) > 0 && deltas[0].After > oldest {
		return nil, fmt.Errorf("%w: a region needs the changes after %v, and the deltas begin at %v", view.ErrInvalid, oldest, deltas[0].After)
	}
	return deltas, nil
}

// readLive returns the live rows in one block, which has room for a number of rows.
func (s *Stored) readLive(ctx context.Context, room int) (live Block, err error) {
	var digest uint32
	err = s.Stream(ctx, s.Dead(), func(b *Block, _ []Origin) error {
		if live.Len() == 0 && b.Len() > 0 {
			live.Grow(max(room, 0), b.Dim())
		}
		for i := range b.Len() {
			live.AddCopy(b.Row(i), b.Cells[i])
		}
		if len(s.runs) > 0 {
			digest += b.Digest()
		}
		return nil
	})
	if err != nil {
		return live, err
	}
	return live, s.Check(live.Len(), digest)
}

// MergeDeltas returns the contents of one delta that does to the regions what the
// consecutive deltas do. Sections of other regions are left out. The sections come
// in the order of the regions.
func MergeDeltas(ctx context.Context, store blob.Store, regions []view.Region, deltas []view.Delta) ([]Changed, []Section, error) {
	var changed []Changed
	note := func(c *Changed) { changed = appendChanged(changed, c) }
	p := newReplay(regions)
	if err := p.apply(ctx, store, deltas, note); err != nil {
		return nil, nil, err
	}
	sections := make([]Section, len(regions))
	for i, region := range regions {
		sections[i].Region = region.ID
		sections[i].Block, _ = p.tracks[i].survivors()
	}
	return newChangeTable(changed).changed, sections, nil
}
