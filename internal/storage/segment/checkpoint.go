package segment

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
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
	j, err := join(ctx, store, regions, stored, deltas)
	if err != nil {
		return c, nil, err
	}
	for _, d := range deltas {
		c.Earliest = cmp.Or(c.Earliest, d.Earliest)
	}
	size := 0
	for i, r := range regions {
		c.Regions = append(c.Regions, r.ID)
		size += j.entries[i].Len()/8 + 4*len(stored[i].runs)
		for _, section := range j.added[r.ID] {
			size += section.encodedSize() + section.entriesSize()
		}
	}
	slices.Sort(c.Regions)

	b, entries, states := newBuilder(checkpointFile, partsPerRun*len(regions), size), make([]codec.Writer, len(regions)), make([]state, len(regions))
	var run Block // One at a time is gathered, since new pages cost more than the copying does.
	for i, r := range regions {
		j.gatherRun(r.ID, &run)
		states[i], err = j.nextState(stored[i], &j.entries[i], run.Len())
		if err != nil {
			return c, nil, err
		}
		order := run.byCell()
		b.add(uint32(r.ID), func(w *codec.Writer) { run.encode(w, order) })
		states[i].digest += run.encodeEntries(&entries[i], order)
		c.Bytes += run.Size() + len(states[i].dead)/8
	}
	for i, r := range regions {
		b.add(uint32(r.ID), func(w *codec.Writer) { w.Raw(entries[i].Buf) })
	}
	summaries := make([]Summary, len(regions))
	for i, r := range regions {
		b.add(uint32(r.ID), states[i].encode)
		summaries[i] = Summary{states[i].live, states[i].digest}
	}
	return c, summaries, b.put(ctx, store, name)
}
