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
	cells    []atomic.Pointer[growing.Cells] // by shard; made ahead, or by the first search
	searched atomic.Bool
}

// AddView lets reads search a view by cell, until DropView. Calls must not overlap.
func (r *Replica) AddView(id ViewID, atlas *cellmap.Atlas, shards int) *View {
	v := &View{id: id, atlas: atlas, cells: make([]atomic.Pointer[growing.Cells], shards)}
	if held := r.heldViews(); len(held) > 0 && held[0].searched.Load() {
		v.fileAhead(held[0])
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

// LacksCells implements growing.PartialTagger. It holds while a region's centroids cannot be read, and the view does not mark it as damaged.
func (v *View) LacksCells() bool { return len(v.atlas.Damaged) > 0 }

// Retag implements growing.Tagger. A view has no cells when its collection is empty, or when
// every region was clustered for another metric. No search of it probes a cell, so any tag will do.
func (v *View) Retag(hint schema.Tag, vec []float32) schema.Tag {
	_, found := v.atlas.Find(hint)
	if found || v.atlas.Table.Cells() == 0 {
		return hint
	}
	return v.atlas.Tag(v.atlas.Table.Nearest(vec))
}

// filed returns the rows of shard i's mirror, filed under this view's cells.
func (v *View) filed(i int, mirror *growing.Segment) *growing.Cells {
	if !v.searched.Load() { // a store would have every search fight over the cache line
		v.searched.Store(true)
	}
	cells := v.cells[i].Load()
	if cells == nil || cells.Segment() != mirror {
		old := cells
		cells = growing.NewCells(mirror, v.id.Frontier, v)
		if !v.cells[i].CompareAndSwap(old, cells) {
			return v.filed(i, mirror) // searches that race must share one, or each would file every row
		}
	}
	return cells
}

// fileAhead files the growing rows that a search of the last view had to, before
// any search can see this one. Rows whose regions were rewritten are routed again,
// and every search would otherwise wait for that: up to half a second, each view.
func (v *View) fileAhead(last *View) {
	if v.atlas.Table.Cells() == 0 {
		return
	}
	var shards panics.Group
	for i := range v.cells {
		if cells := last.cells[i].Load(); cells != nil {
			file := func() error {
				v.cells[i].Store(cells.Next(v.id.Frontier, v))
				return nil
			}
			shards.Go(func() error { return cpu.Run(cpu.Handoff, file) })
		}
	}
	_ = shards.Wait()
}
