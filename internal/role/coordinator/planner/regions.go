package planner

import (
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// heatEvery is how long probes are counted for one reading of heat.
	heatEvery = 10 * time.Second
	// One copy of a region should take at most hotShare of a node's part of the
	// probes. Below hotFloor probes a second, under 1% of a core, it does not matter.
	hotShare, hotFloor = 0.5, 2000
)

// regions holds what the planner has learnt of regions and views do not say, by
// file. It guides decisions but none is wrong without it, so it is not stored.
type regions map[string]*region

type region struct {
	file string        // its key in regions, or empty once it is forgotten
	id   view.RegionID // as align last saw it

	// The counts are from an owner of the view with this number and stamp.
	number     view.Number
	stamp      uint64
	live, dead int
	digest     uint32

	crowds    map[uint32]int             // rows added to each cell, in seals where it got the most
	crowd     int                        // the greatest of those
	heat      map[transport.Addr]float64 // probes a second on each owner
	damaged   bool                       // some node cannot read it from the store, but an owner may lend its rows
	disputed  bool                       // two owners have had different rows in one view, so only its files can be trusted
	due       bool                       // for compaction, when that was last considered
	outdated  bool                       // a compaction of it has been discarded; see outdated.go
	notBefore time.Time                  // of another attempt to compact it
	failure   error                      // of the last attempt that failed
}

func (s regions) of(r view.Region) *region {
	known := s[r.File]
	if known == nil {
		known = &region{file: r.File, live: r.Rows + r.Added, crowds: map[uint32]int{}, heat: map[transport.Addr]float64{}}
		s[r.File] = known
	}
	return known
}

// align returns what is known of each of some regions. Most will be in last, its result for an earlier
// list. Walking that is several times quicker than looking up their files.
func (s regions) align(list []view.Region, last []*region) []*region {
	aligned := make([]*region, len(list))
	for i := range list {
		r := &list[i]
		for len(last) > 0 && last[0].id < r.ID {
			last = last[1:]
		}
		if len(last) > 0 && last[0].file == r.File {
			aligned[i], last = last[0], last[1:]
		} else {
			aligned[i] = s.of(*r)
		}
		aligned[i].id = r.ID
	}
	return aligned
}

// knownOfView returns what is known of each of the view's regions.
func (p *Planner) knownOfView() []*region {
	if p.alignedTo != p.view {
		p.alignedTo, p.aligned = p.view, p.regions.align(p.view.Regions, p.aligned)
	}
	return p.aligned
}

// keep forgets the regions that v lacks. That takes a pass over all of them, so it waits until there are enough.
func (s regions) keep(v *view.View) {
	if len(s) <= len(v.Regions)+len(v.Regions)/16 {
		return
	}
	files := v.Files()
	for file, known := range s {
		if !files[file] {
			known.file = ""
			delete(s, file)
		}
	}
}

func (r *region) deadShare() float64 { return float64(r.dead) / float64(max(r.live, 1)) }

// observe learns from a node's answer to the Prepare of its share of v.
func (p *Planner) observe(h *host, v, share *view.View, prepared protocol.Prepared) {
	if prepared.LowMemory != h.lowMemory {
		p.log.Warn("query node's memory changed state", "node", h.addr, "low", prepared.LowMemory)
		h.lowMemory = prepared.LowMemory
	}
	elapsed, probes := p.now.Sub(h.counted), map[string]uint64{}
	h.known = p.regions.align(share.Regions, h.known)
	for i, state := range prepared.Regions {
		var r *view.Region
		var known *region
		if i < len(share.Regions) && share.Regions[i].ID == state.ID { // as when the node has them all
			r, known = &share.Regions[i], h.known[i]
		} else {
			r = v.Region(state.ID)
			if r == nil {
				continue
			}
			known = p.regions.of(*r)
		}
		if known.stamp == v.Stamp && (known.live != state.Live || known.digest != state.Digest) {
			p.dispute(r, h)
		}
		if v.Number >= known.number {
			known.number, known.stamp, known.live, known.digest = v.Number, v.Stamp, state.Live, state.Digest
			known.dead = max(known.dead, state.Dead) // An owner that loaded it after a merge holds fewer.
		}
		if elapsed < heatEvery {
			continue
		}
		probes[r.File] = state.Probes
		if before, ok := h.probes[r.File]; ok && state.Probes >= before {
			p.setHeat(r, h.addr, float64(state.Probes-before)/elapsed.Seconds())
		}
	}
	if elapsed >= heatEvery {
		h.probes, h.counted = probes, p.now
	}
}

// setHeat records the probes a second on one copy of a region, which may be of any view.
func (p *Planner) setHeat(r *view.Region, owner transport.Addr, heat float64) {
	known := p.regions.of(*r)
	p.moving.stale = p.moving.stale || heat != known.heat[owner]
	if current := p.view.Region(r.ID); current != nil && current.File == r.File && slices.Contains(current.Owners, owner) {
		p.heat += heat - known.heat[owner]
	}
	known.heat[owner] = heat
}

// dispute has a region rewritten from its files. Owners are compared at every view, and
// not just by compaction, since by then one may have been replaced by a copy of the other.
func (p *Planner) dispute(r *view.Region, h *host) {
	if known := p.regions.of(*r); !known.disputed {
		known.disputed = true
		p.calls.actions.Miscounts++
		p.log.Error("the owners of a region disagree about its rows", "region", r.ID, "owners", r.Owners, "last", h.addr)
	}
}

// wantsHeat reports whether to ask a node for its counts although no view is new.
func (p *Planner) wantsHeat(h *host) bool {
	wanted := len(p.hosts.all) > copies && len(h.loaded) > 0 || p.lacksRoom(h.addr)
	return wanted && p.publishing.next == nil && p.due(h.counted.Add(heatEvery))
}

// noteSeal learns from a cut whose view has just been published.
func (p *Planner) noteSeal(c *cut) {
	for _, section := range c.sealed.Sections {
		known := p.regions.of(*p.view.Region(section.Region))
		known.crowds[section.Busiest] += section.Crowd
		known.crowd = max(known.crowd, known.crowds[section.Busiest])
	}
}

// heatOf returns the probes a second on all of a region's copies, and whether
// every copy has been measured.
func (s regions) heatOf(r view.Region) (heat float64, measured bool) {
	known, measured := s[r.File], true
	if known == nil {
		return 0, false
	}
	for _, owner := range r.Owners {
		reading, ok := known.heat[owner]
		heat, measured = heat+reading, measured && ok
	}
	return heat, measured
}

func (s regions) heatOrZero(r *view.Region) (heat float64) {
	if r != nil {
		heat, _ = s.heatOf(*r)
	}
	return heat
}

// copiesFor returns how many copies a region should have. It keeps those it has
// until it is measured to need only half of them.
func (p *Planner) copiesFor(r view.Region) int {
	heat, measured := p.regions.heatOf(r)
	if !measured {
		return max(copies, len(r.Owners))
	}
	needed := heat / max(hotFloor, hotShare*p.heat/float64(max(len(p.hosts.all), 1)))
	return max(copies, int(math.Ceil(needed)), min(len(r.Owners), int(math.Ceil(2*needed))))
}
