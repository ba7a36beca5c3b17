package segment

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A checkpoint file has three parts for each of its regions, all labelled with its ID. First come all the runs'
// rows, then all their entries, and then all the states, so that a reader of one kind needs few requests.
const partsPerRun = 3

// state says which of a region's positions are live. It is whole, and not a difference from an earlier state.
type state struct {
	sizes  []int  // the rows of the base, and of each run
	dead   []bool // the deletion vector
	live   int
	digest uint32
}

func (s *state) encode(w *codec.Writer) {
	w.Count(len(s.sizes))
	for _, size := range s.sizes {
		w.Uint32(uint32(size))
	}
	packed := make([]byte, (len(s.dead)+7)/8)
	for position, dead := range s.dead {
		if dead {
			packed[position/8] |= 1 << (position % 8)
		}
	}
	w.Bytes(packed)
	w.Uint32(uint32(s.live))
	w.Uint32(s.digest)
}

// decode reads the state of a region that should have so many sources, counting its base.
func (s *state) decode(r *codec.Reader, sources int) {
	s.sizes = make([]int, r.Count(4))
	positions := 0
	for i := range s.sizes {
		s.sizes[i] = int(r.Uint32())
		positions += s.sizes[i]
	}
	packed := r.Bytes()
	if len(s.sizes) != sources || len(packed) != (positions+7)/8 {
		r.Fail("the deletion vector is not for these files")
		return
	}
	s.dead = make([]bool, positions)
	for position := range s.dead {
		s.dead[position] = packed[position/8]>>(position%8)&1 != 0
	}
	s.live, s.digest = int(r.Uint32()), r.Uint32()
}

// openCheckpoint returns where a checkpoint's file has each region's parts.
func openCheckpoint(ctx context.Context, store blob.Store, c view.Checkpoint) (map[view.RegionID]run, error) {
	f, err := open(ctx, store, c.File, checkpointFile)
	if err != nil {
		return nil, err
	}
	n := len(f.parts) / partsPerRun
	runs := make(map[view.RegionID]run, n)
	for i, rows := range f.parts[:n] {
		if id := view.RegionID(rows.label); c.Covers(id) {
			runs[id] = run{file: f, through: c.Through, rows: rows, entries: f.parts[n+i], state: f.parts[2*n+i]}
		}
	}
	if len(runs) != len(c.Regions) {
		return nil, f.damaged("it has %d of its %d regions", len(runs), len(c.Regions))
	}
	return runs, nil
}

// Summary describes the rows that a checkpoint gives a region.
type Summary struct {
	Live   int
	Digest uint32
}

// joinRows is how many positions are joined with the changed keys in one pass over those. Each takes 100 bytes.
const joinRows = 2 << 20

// WriteCheckpoint stores a checkpoint of some of v's regions at its frontier. Their runs are stored in the order given,
// so put those with the same owners together. It reads the entries of their older rows, and not the rows.
func WriteCheckpoint(ctx context.Context, store blob.Store, name string, v *view.View, regions []view.Region) (view.Checkpoint, []Summary, error) {
	c := view.Checkpoint{File: name, Through: v.Frontier}
	stored, err := OpenStored(ctx, store, regions, v.Checkpoints)
	if err != nil {
		return c, nil, err
	}
	regions = resumed(regions, stored)
	deltas, err := deltasFor(regions, v.Deltas)
	if err != nil {
		return c, nil, err
	}
	var shares []*rawShare
	var precision schema.Precision // that of the deltas
	err = newReplay(regions).read(ctx, store, deltas, func(s *rawShare) error {
		shares = append(shares, s)
		for i := range s.sections {
			precision = max(precision, s.sections[i].Precision)
		}
		return nil
	})
	if err != nil {
		return c, nil, err
	}
	runs, states := make([]Block, len(regions)), make([]state, len(regions))
	for first, end := 0, 0; first < len(regions); first = end {
		for rows := 0; end < len(regions) && rows < joinRows; end++ {
			rows += regions[end].Rows + regions[end].Added
		}
		if err := join(ctx, regions[first:end], stored[first:end], shares, runs[first:end], states[first:end]); err != nil {
			return c, nil, err
		}
	}

	size := 0
	for i := range regions {
		c.Regions = append(c.Regions, regions[i].ID)
		c.Bytes += runs[i].Size() + len(states[i].dead)/8
		size += runs[i].encodedSize() + runs[i].entriesSize() + len(states[i].dead)/8 + 4*len(states[i].sizes)
	}
	slices.Sort(c.Regions)
	for _, d := range deltas {
		c.Earliest = cmp.Or(c.Earliest, d.Earliest)
	}
	b, orders, summaries := newBuilder(checkpointFile, partsPerRun*len(regions), size), make([][]int32, len(regions)), make([]Summary, len(regions))
	for i, r := range regions {
		orders[i], runs[i].Precision = runs[i].byCell(), precision
		b.add(uint32(r.ID), func(w *codec.Writer) { runs[i].encode(w, orders[i]) })
	}
	for i, r := range regions {
		b.add(uint32(r.ID), func(w *codec.Writer) { states[i].digest += runs[i].encodeEntries(w, orders[i]) })
	}
	for i, r := range regions {
		b.add(uint32(r.ID), states[i].encode)
		summaries[i] = Summary{states[i].live, states[i].digest}
	}
	return c, summaries, b.put(ctx, store, name)
}

// join plays the deltas' shares over some regions' entries. It fills in each region's new run,
// and its state, whose digest does not count that run yet.
func join(ctx context.Context, regions []view.Region, stored []*Stored, shares []*rawShare, runs []Block, states []state) error {
	entries, err := ReadEntries(ctx, stored)
	if err != nil {
		return err
	}
	p := newReplay(regions)
	p.reserve(regions)
	var keys []schema.Key
	for i, list := range entries {
		keys = keys[:0]
		for _, e := range list {
			keys = append(keys, e.Key)
		}
		p.add(i, keys)
		copy(p.tracks[i].dead, stored[i].Dead())
	}
	for _, share := range shares {
		if err := cmp.Or(ctx.Err(), p.play(share, p.kill)); err != nil {
			return err
		}
	}
	for i, list := range entries {
		t, s := &p.tracks[i], &states[i]
		dead := t.dead[:len(list)]
		t.dead = t.dead[len(list):]
		runs[i], _ = t.survivors()
		s.sizes = slices.Clone(stored[i].state.sizes)
		if s.sizes == nil {
			s.sizes = []int{len(list)}
		}
		s.sizes, s.live = append(s.sizes, runs[i].Len()), runs[i].Len()
		s.dead = slices.Concat(dead, make([]bool, runs[i].Len()))
		for position, e := range list {
			if !s.dead[position] {
				s.live++
				s.digest += uint32(e.Hash)
			}
		}
	}
	return nil
}
