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
	// Nearly all of the changed keys are some other region's. A Bloom filter of at least this
	// many bits a row rules out 98% of those, and is small enough to stay in a core's cache.
	filterBitsPerRow = 16
)

// replay follows some regions' rows through a run of deltas.
type replay struct {
	tracks  []track
	trackOf map[view.RegionID]int
	// chains is a hash table of rows, a power of two long. It may hold a key twice:
	// two regions with different bases may each start with a row for it.
	chains []int32
	rows   []place  // from 1, so that zero ends a chain
	filter []uint64 // a Bloom filter of the keys in rows, a power of two long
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
	p := &replay{tracks: make([]track, len(regions)), trackOf: map[view.RegionID]int{}, chains: make([]int32, 1), rows: make([]place, 1), filter: make([]uint64, 1)}
	for i, region := range regions {
		p.tracks[i].base, p.trackOf[region.ID] = region.Base, i
	}
	return p
}

func (p *replay) chain(hash uint64) *int32 { return &p.chains[hash&uint64(len(p.chains)-1)] }

// filterBits returns the word of the filter that a hash falls in, and its two bits there.
func (p *replay) filterBits(hash uint64) (word *uint64, mask uint64) {
	return &p.filter[hash>>12&uint64(len(p.filter)-1)], 1<<(hash&63) | 1<<(hash>>6&63)
}

// reserve makes room for all of some regions' rows, before any is added.
func (p *replay) reserve(regions []view.Region) {
	rows := int((&view.View{Regions: regions}).StoredRows())
	size := 1 << bits.Len(uint(rows+1))
	p.rows, p.chains, p.filter = slices.Grow(p.rows, rows), make([]int32, size), make([]uint64, max(1, size*filterBitsPerRow/64))
}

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
		p.chains, p.filter, unlinked = make([]int32, size), make([]uint64, max(1, size*filterBitsPerRow/64)), 1
	}
	for n := unlinked; n < len(p.rows); n++ {
		hash := p.rows[n].key.SeededHash()
		chain := p.chain(hash)
		p.rows[n].next, *chain = *chain, int32(n)
		word, mask := p.filterBits(hash)
		*word |= mask
	}
}

func (p *replay) kill(c *Changed) {
	hash := c.Key.SeededHash()
	word, mask := p.filterBits(hash)
	if *word&mask != mask {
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
	return p.read(ctx, store, deltas, func(s *rawShare) error { return p.play(s, visit) })
}

// read passes what the regions need of each delta to use, in order.
func (p *replay) read(ctx context.Context, store blob.Store, deltas []view.Delta, use func(*rawShare) error) error {
	fetch := func(ctx context.Context, delta view.Delta) (*rawShare, error) {
		return readDelta(ctx, store, delta.File, func(id view.RegionID) bool {
			i, ok := p.trackOf[id]
			return ok && delta.Through > p.tracks[i].base
		})
	}
	return Ahead(ctx, deltas, fetchesAtOnce, fetch, func(_ view.Delta, s *rawShare, err error) error {
		if err != nil {
			return err
		}
		return use(s)
	})
}

// play shows one delta's changed keys to kill, and then adds the sections of its own regions. It does not use up the share.
func (p *replay) play(s *rawShare, kill func(*Changed)) error {
	for _, list := range s.lists {
		unread := *list
		visitChanged(&unread, kill)
		if err := s.file.finish(&unread); err != nil {
			return err
		}
	}
	for i := range s.sections {
		section := &s.sections[i]
		if track, ok := p.trackOf[section.Region]; ok {
			p.add(track, section.Keys)
			p.tracks[track].blocks = append(p.tracks[track].blocks, &section.Block)
		}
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
				live.addCopy(b.Row(i), b.Cells[i])
			}
		}
		n += b.Len()
	}
	t.rows, t.blocks = Block{}, nil
	return live, n - live.Len()
}
