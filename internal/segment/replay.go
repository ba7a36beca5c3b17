package segment

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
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
	holdings := make([]*Holding, len(regions))
	p := newReplay(regions)
	for i, region := range regions {
		base, err := OpenBase(ctx, store, region.File)
		if err != nil {
			return nil, err
		}
		holdings[i] = &Holding{Region: Region{Centres: base.Centres}}
		if err := base.Blocks(ctx, func(b *Block) error { p.add(i, b); return nil }); err != nil {
			return nil, err
		}
	}
	for _, delta := range deltas {
		if !slices.ContainsFunc(regions, func(r view.Region) bool { return delta.Through > r.Base }) {
			continue
		}
		if err := p.apply(ctx, store, delta, func([]Changed) {}); err != nil {
			return nil, err
		}
	}
	for i, h := range holdings {
		h.Block, h.Dropped = p.tracks[i].survivors()
	}
	return holdings, nil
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
	for _, delta := range deltas {
		if err := p.apply(ctx, store, delta, note); err != nil {
			return nil, nil, err
		}
	}
	sections := make([]Section, len(regions))
	for i, region := range regions {
		sections[i].Region = region.ID
		sections[i].Block, _ = p.tracks[i].survivors()
	}
	return changed, sections, nil
}

// replay follows some regions' rows through a run of deltas.
type replay struct {
	tracks  []track
	trackOf map[view.RegionID]int
	// newest finds the last row added with a key. Earlier ones chain from it: two
	// regions with different bases may each start with a row for the same key.
	newest map[schema.Key]int32
	rows   []place
}

type place struct{ track, row, earlier int32 }

type track struct {
	base   hlc.Timestamp
	blocks []*Block
	dead   []bool // for each row of the blocks
}

func newReplay(regions []view.Region) *replay {
	p := &replay{tracks: make([]track, len(regions)), trackOf: map[view.RegionID]int{}, newest: map[schema.Key]int32{}}
	p.rows = make([]place, 1) // so that zero ends a chain
	for i, region := range regions {
		p.tracks[i].base, p.trackOf[region.ID] = region.Base, i
	}
	return p
}

func (p *replay) add(i int, b *Block) {
	t := &p.tracks[i]
	for _, key := range b.Keys {
		p.rows = append(p.rows, place{int32(i), int32(len(t.dead)), p.newest[key]})
		p.newest[key], t.dead = int32(len(p.rows)-1), append(t.dead, false)
	}
	t.blocks = append(t.blocks, b)
}

func (p *replay) kill(c Changed) {
	for i := p.newest[c.Key]; i != 0; i = p.rows[i].earlier {
		if t := &p.tracks[p.rows[i].track]; c.Time > t.base {
			t.dead[p.rows[i].row] = true
		}
	}
}

func (p *replay) apply(ctx context.Context, store blob.Store, delta view.Delta, note func([]Changed)) error {
	file, err := OpenDelta(ctx, store, delta.File)
	if err != nil {
		return err
	}
	err = file.Changed(ctx, func(batch []Changed) {
		note(batch)
		for _, c := range batch {
			p.kill(c)
		}
	})
	if err != nil {
		return err
	}
	wanted := func(id view.RegionID) bool {
		i, ok := p.trackOf[id]
		return ok && delta.Through > p.tracks[i].base
	}
	return file.Sections(ctx, wanted, func(id view.RegionID, b *Block) error { p.add(p.trackOf[id], b); return nil })
}

// survivors gathers the live rows, and lets go of the rest.
func (t *track) survivors() (live Block, dropped int) {
	n, floats := 0, 0
	for _, b := range t.blocks {
		floats += len(b.Vectors)
	}
	live.Vectors = make([]float32, 0, floats)
	for _, b := range t.blocks {
		for i := range b.Len() {
			if !t.dead[n+i] {
				row := b.Row(i)
				row.Attrs = slices.Clone(row.Attrs) // or they would keep the block's vectors alive
				live.Add(row, b.Cells[i])
			}
		}
		n += b.Len()
	}
	t.blocks = nil
	return live, n - live.Len()
}
