package readreplica

import (
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/storage/cellmap"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

var errNoView = failure.NotServed.Errorf("the view has been released")

// ViewID names a view. Its cells depend on the metric, which can change while it is the newest.
type ViewID struct {
	Stamp    uint64
	Frontier hlc.Timestamp
	Metric   vector.Metric
}

// View files the growing rows above a view's frontier under its cells. Only a read by cell needs one.
type View struct {
	id       ViewID
	atlas    *cellmap.Atlas
	cells    atomic.Pointer[growing.Cells] // made ahead, or by the first search
	searched atomic.Bool
}

// AddView lets reads search a view by cell, until DropView. Calls must not overlap.
func (r *Replica) AddView(id ViewID, atlas *cellmap.Atlas) *View {
	v := &View{id: id, atlas: atlas}
	// Views often come in pairs, and searches may not have reached the last one yet.
	for _, held := range r.heldViews() {
		if held.searched.Load() {
			v.fileAhead(held)
			break
		}
	}
	r.changing.Lock()
	defer r.changing.Unlock()
	r.views.Store(new(append([]*View{v}, r.heldViews()...)))
	return v
}

// DropView lets go of a view. A read that is being finished in it is not disturbed.
func (r *Replica) DropView(v *View) {
	r.changing.Lock()
	defer r.changing.Unlock()
	r.views.Store(new(slices.DeleteFunc(slices.Clone(r.heldViews()), func(held *View) bool { return held == v })))
}

func (r *Replica) heldViews() []*View {
	if held := r.views.Load(); held != nil {
		return *held
	}
	return nil
}

// view returns the view with an ID, or nil.
func (r *Replica) view(id ViewID) *View {
	for _, v := range r.heldViews() {
		if v.id == id {
			return v
		}
	}
	return nil
}

// keepNewerViewsFiled has a search of v do a little for the views that will replace it. Stateless
// gateways turn to one later than the replica has it, and would find all the rows since then unfiled.
func (r *Replica) keepNewerViewsFiled(v *View, snapshot hlc.Timestamp) {
	for _, newer := range r.heldViews() {
		if newer == v {
			return
		}
		if cells := newer.cells.Load(); cells != nil {
			cells.KeepUp(snapshot)
		}
	}
}

// LacksCells implements growing.PartialTagger. It holds while a region's centroids cannot be read, and the view does not mark it as damaged.
func (v *View) LacksCells() bool { return len(v.atlas.Damaged) > 0 }

// LongLength implements growing.MeasuringTagger.
func (v *View) LongLength() float32 { return v.atlas.LongLength() }

// HasCell implements growing.ListingTagger.
func (v *View) HasCell(cell schema.Tag) bool {
	_, has := v.atlas.Find(cell)
	return has
}

// Metric implements growing.ListingTagger.
func (v *View) Metric() vector.Metric { return v.id.Metric }

// Retag implements growing.Tagger. A view has no cells when its collection is empty, or when
// every region was clustered for another metric. No search of it probes a cell, so any tag will do.
func (v *View) Retag(hint schema.Tag, vec []float32) schema.Tag {
	_, found := v.atlas.Find(hint)
	if found || v.atlas.Table.Cells() == 0 {
		return hint
	}
	return v.atlas.Tag(v.atlas.Table.Nearest(vec))
}

// filed returns the rows of the mirrors, filed under this view's cells.
func (v *View) filed(mirrors []*growing.Segment) *growing.Cells {
	if !v.searched.Load() { // a store would have every search fight over the cache line
		v.searched.Store(true)
	}
	cells := v.cells.Load()
	if cells == nil || !slices.Equal(cells.Segments(), mirrors) {
		old := cells
		cells = growing.NewCells(v.id.Frontier, v, mirrors...)
		if !v.cells.CompareAndSwap(old, cells) {
			return v.filed(mirrors) // searches that race must share one, or each would file every row
		}
	}
	return cells
}

// fileAhead files the growing rows that a search of the last view had to, before
// any search can see this one. Rows whose regions were rewritten are routed again,
// and every search would otherwise wait for that: up to half a second, each view.
func (v *View) fileAhead(last *View) {
	earlier := last.cells.Load()
	if v.atlas.Table.Cells() == 0 || earlier == nil {
		return
	}
	cells := earlier.Next(v.id.Frontier, v)
	if v.hasManyStaleTags(cells.Segments()) {
		retagShards(cells)
	}
	cells.Inherit(earlier)
	_ = cpu.Run(cpu.Handoff, func() error {
		for range filingPasses {
			cells.File()
		}
		return nil
	})
	v.cells.Store(cells)
}

// Each pass files the rows that came during the last, and is about ten times shorter. The first search files the rest.
const filingPasses = 4

// manyStaleTags take one core about a third of a second to replace, in a large collection.
const manyStaleTags = 16_000

// hasManyStaleTags judges by a sample of the rows.
func (v *View) hasManyStaleTags(mirrors []*growing.Segment) bool {
	const samples = 512
	stale := 0
	for _, mirror := range mirrors {
		changes := mirror.Since(v.id.Frontier)
		stride := len(changes)/samples + 1
		for i := 0; i < len(changes); i += stride {
			var tag schema.Tag
			if tags := changes[i].Tags; len(tags) > 0 {
				tag = tags[0]
			}
			if _, found := v.atlas.Find(tag); !found {
				stale += stride * changes[i].Rows.Len()
			}
		}
	}
	return stale > manyStaleTags
}

// retagShards retags every shard at once. That reads each row once more, and stops the world twice for each shard.
func retagShards(cells *growing.Cells) {
	var shards panics.Group
	for i := range cells.Segments() {
		retag := func() error {
			cells.Retag(i)
			return nil
		}
		shards.Go(func() error { return cpu.Run(cpu.Handoff, retag) })
	}
	_ = shards.Wait()
}

// nearlyFiled reports whether a search of v, which may be nil, has few rows to file first.
func (v *View) nearlyFiled(mirrors []*growing.Segment, snapshot hlc.Timestamp) bool {
	if v == nil {
		return false
	}
	cells := v.cells.Load()
	return cells != nil && slices.Equal(cells.Segments(), mirrors) && cells.NearlyFiled(snapshot)
}
