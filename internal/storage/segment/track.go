package segment

import (
	"context"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// fetchesAtOnce files are read together. Each takes several requests in a row. A
	// region of a large collection has dozens of deltas, and a bulk load's seal
	// dozens of remnants.
	fetchesAtOnce = 16
)

// replay follows some regions' rows through a run of deltas.
type replay struct {
	tracks  []track
	trackOf map[view.RegionID]int
	// chains is a hash table of rows, a power of two long. It may hold a key twice:
	// two regions with different bases may each start with a row for it.
	chains []int32
	rows   []place   // from 1, so that zero ends a chain
	filter KeyFilter // of the keys in rows
}

type place struct {
	key              schema.Key
	track, row, next int32
}

type track struct {
	base   hlc.Timestamp
	rows   Block    // of the base file, in memory that the track owns
	blocks []*Block // of the deltas
	dead   []bool   // for each of rows, and then each row of the blocks
}

func newReplay(regions []view.Region) *replay {
	p := &replay{tracks: make([]track, len(regions)), trackOf: map[view.RegionID]int{}, chains: make([]int32, 1), rows: make([]place, 1), filter: NewKeyFilter(0)}
	for i, region := range regions {
		p.tracks[i].base, p.trackOf[region.ID] = region.Base, i
	}
	return p
}

func (p *replay) chain(hash uint64) *int32 { return &p.chains[hash&uint64(len(p.chains)-1)] }

// add indexes the keys of the next rows of track i.
func (p *replay) add(i int, keys []schema.Key) {
	t, unlinked := &p.tracks[i], len(p.rows)
	if cap(p.rows) < len(p.rows)+len(keys) {
		p.rows = slices.Grow(p.rows, max(len(p.rows), len(keys)))
	}
	for _, key := range keys {
		p.rows, t.dead = append(p.rows, place{key: key, track: int32(i), row: int32(len(t.dead))}), append(t.dead, false)
	}
	if len(p.chains) < len(p.rows) {
		size := 1 << bits.Len(uint(len(p.rows)))
		p.chains, p.filter, unlinked = make([]int32, size), NewKeyFilter(len(p.rows)), 1
	}
	for n := unlinked; n < len(p.rows); n++ {
		hash := p.rows[n].key.SeededHash()
		chain := p.chain(hash)
		p.rows[n].next, *chain = *chain, int32(n)
		p.filter.Add(hash)
	}
}

func (p *replay) kill(c *Changed) {
	hash := c.Key.SeededHash()
	if !p.filter.MayHave(hash) {
		return
	}
	for link := p.chain(hash); *link != 0; {
		if r := &p.rows[*link]; r.key == c.Key && c.Time > p.tracks[r.track].base {
			p.tracks[r.track].dead[r.row], *link = true, r.next
		} else {
			link = &r.next
		}
	}
}

// apply plays deltas in order. If note is not nil, it is shown the keys that they change.
func (p *replay) apply(ctx context.Context, store blob.Store, deltas []view.Delta, note func(*Changed)) error {
	visit := p.kill
	if note != nil {
		visit = func(c *Changed) {
			note(c)
			p.kill(c)
		}
	}
	return p.read(ctx, store, deltas, func(_ view.Delta, s *rawShare) error { return p.play(s, visit) })
}

// read passes what the regions need of each delta to use, in order.
func (p *replay) read(ctx context.Context, store blob.Store, deltas []view.Delta, use func(view.Delta, *rawShare) error) error {
	fetch := func(ctx context.Context, delta view.Delta) (*rawShare, error) {
		return readDelta(ctx, store, delta.File, func(id view.RegionID) bool {
			i, ok := p.trackOf[id]
			return ok && delta.Through > p.tracks[i].base
		})
	}
	return Ahead(ctx, deltas, fetchesAtOnce, fetch, func(delta view.Delta, s *rawShare, err error) error {
		if err != nil {
			return err
		}
		return use(delta, s)
	})
}

// play shows one delta's changed keys to kill, and then adds its sections.
func (p *replay) play(s *rawShare, kill func(*Changed)) error {
	if err := s.visitChanged(kill); err != nil {
		return err
	}
	for i := range s.sections {
		section, track := &s.sections[i], p.trackOf[s.sections[i].Region]
		p.add(track, section.Keys)
		p.tracks[track].blocks = append(p.tracks[track].blocks, &section.Block)
	}
	return nil
}

// survivors gathers the live rows, and lets go of the rest. Most of the base file's stay where they are.
func (t *track) survivors() (live Block, dropped int) {
	live = t.rows
	n := live.Len()
	for i := n - 1; i >= 0; i-- {
		if t.dead[i] {
			live.remove(i)
		}
	}
	for _, b := range t.blocks {
		if b.Len() > 0 {
			live.Grow(len(t.dead)-n, b.Dim())
		}
		for i := range b.Len() {
			if !t.dead[n+i] {
				live.AddCopy(b.Row(i), b.Cells[i])
			}
		}
		n += b.Len()
	}
	t.rows, t.blocks = Block{}, nil
	return live, n - live.Len()
}
