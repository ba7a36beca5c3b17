package gateway

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/view"
)

// collection is what a gateway keeps for one collection.
type collection struct {
	g    *Gateway
	logs *snapshot.Follower
	def  atomic.Pointer[definition]

	mu   sync.Mutex // serialises changes to held
	held atomic.Pointer[[]*heldView]
}

// definition is a catalog entry with its addresses resolved.
type definition struct {
	*catalog.Collection
	shards []part
}

// heldView is a view with what a gateway derives from it.
type heldView struct {
	*view.View
	regions []part
	readers atomic.Int32
}

// views returns the views that a read may use, newest first.
func (c *collection) views() []*heldView {
	if held := c.held.Load(); held != nil {
		return *held
	}
	return nil
}

func (c *collection) define(def *catalog.Collection) {
	if old := c.def.Load(); old != nil && old.Collection == def {
		return
	}
	d := &definition{Collection: def}
	for i, shard := range def.Shards {
		d.shards = append(d.shards, part{id: uint32(i), owners: c.g.peers.resolve(shard.Members)})
	}
	c.def.Store(d)
	c.logs.SetMembers(def.Shards)
}

// adopt makes v the view that reads try first, if it is the newest so far.
func (c *collection) adopt(v *view.View) {
	if held := c.views(); len(held) > 0 && held[0].Number >= v.Number {
		return
	}
	h := &heldView{View: v}
	for _, region := range v.Regions {
		h.regions = append(h.regions, part{id: uint32(region.ID), owners: c.g.peers.resolve(region.Owners)})
	}
	c.mu.Lock()
	held := append([]*heldView{h}, c.views()...)
	c.held.Store(&held)
	c.mu.Unlock()
	c.release()
}

// release lets go of the views that no read is using or could fall back on, and
// of the changes that only they needed. A read that loses the race to pin one
// finds its mask no longer intact, and starts again.
func (c *collection) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	held := slices.Clone(c.views())
	oldest := held[0].Oldest
	held = slices.DeleteFunc(held, func(h *heldView) bool { return h.Number < oldest && h.readers.Load() == 0 })
	c.held.Store(&held)
	c.logs.Trim(held[len(held)-1].Frontier)
}
