package segment

import (
	"context"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/view"
)

const (
	// fetchesAtOnce files are read together. Each takes several requests in a row. A
	// region of a large collection has hundreds of deltas, and a bulk load's seal
	// dozens of remnants.
	fetchesAtOnce = 16
	// Nearly all of the changed keys are some other region's. With this many chains
	// for each row, or more, most of those find theirs empty.
	chainsPerRow = 4
)

// replay follows some regions' rows through a run of deltas.
type replay struct {
	tracks  []track
	trackOf map[view.RegionID]int
	// chains is a hash table of rows, a power of two long. It may hold a key twice:
	// two regions with different bases may each start with a row for it.
	chains []int32
	rows   []place // from 1, so that zero ends a chain
}

type place struct {
	key              schema.Key
	track, row, next int32
}

type track struct {
	base   hlc.Timestamp
	blocks []*Block
	dead   []bool // for each row of the blocks
}

func newReplay(regions []view.Region) *replay {
	p := &replay{tracks: make([]track, len(regions)), trackOf: map[view.RegionID]int{}, chains: make([]int32, 1), rows: make([]place, 1)}
	for i, region := range regions {
		p.tracks[i].base, p.trackOf[region.ID] = region.Base, i
	}
	return p
}

func (p *replay) chain(key schema.Key) *int32 { return &p.chains[key.Hash()&uint64(len(p.chains)-1)] }

func (p *replay) add(i int, b *Block) {
	t, unlinked := &p.tracks[i], len(p.rows)
	if cap(p.rows) < len(p.rows)+b.Len() {
		p.rows = slices.Grow(p.rows, max(len(p.rows), b.Len()))
	}
	for _, key := range b.Keys {
		p.rows, t.dead = append(p.rows, place{key: key, track: int32(i), row: int32(len(t.dead))}), append(t.dead, false)
	}
	t.blocks = append(t.blocks, b)
	if needed := chainsPerRow * len(p.rows); len(p.chains) < needed {
		p.chains, unlinked = make([]int32, 1<<bits.Len(uint(needed))), 1
	}
	for n := unlinked; n < len(p.rows); n++ {
		chain := p.chain(p.rows[n].key)
		p.rows[n].next, *chain = *chain, int32(n)
	}
}

func (p *replay) kill(c Changed) {
	for link := p.chain(c.Key); *link != 0; {
		if r := &p.rows[*link]; r.key == c.Key && c.Time > p.tracks[r.track].base {
			p.tracks[r.track].dead[r.row], *link = true, r.next
		} else {
			link = &r.next
		}
	}
}

// apply plays deltas in order, and shows note the keys that they change.
func (p *replay) apply(ctx context.Context, store blob.Store, deltas []view.Delta, note func([]Changed)) error {
	fetch := func(ctx context.Context, delta view.Delta) (*Share, error) {
		return ReadShare(ctx, store, delta.File, func(id view.RegionID) bool {
			i, ok := p.trackOf[id]
			return ok && delta.Through > p.tracks[i].base
		})
	}
	return Ahead(ctx, deltas, fetchesAtOnce, fetch, func(_ view.Delta, s *Share, err error) error {
		if err != nil {
			return err
		}
		for _, batch := range s.Changed {
			note(batch)
			for _, c := range batch {
				p.kill(c)
			}
		}
		for i := range s.Sections {
			p.add(p.trackOf[s.Sections[i].Region], &s.Sections[i].Block)
		}
		return nil
	})
}

// survivors gathers the live rows, and lets go of the rest.
func (t *track) survivors() (live Block, dropped int) {
	n, floats := 0, 0
	for _, b := range t.blocks {
		floats += len(b.Vectors)
	}
	rows := len(t.dead)
	live.Keys, live.Attrs, live.Cells = make([]schema.Key, 0, rows), make([][]byte, 0, rows), make([]uint32, 0, rows)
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
