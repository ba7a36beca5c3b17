package planner

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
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
	// The counts are from an owner of the view with this number and stamp.
	number     view.Number
	stamp      uint64
	live, dead int
	digest     uint32

	crowds    map[uint32]int             // rows added to each cell, in seals where it got the most
	crowd     int                        // the greatest of those
	heat      map[transport.Addr]float64 // probes a second on each owner
	damaged   bool                       // an owner cannot load it from the store, but another may lend its rows
	disputed  bool                       // two owners have had different rows in one view, so only its files can be trusted
	due       bool                       // for compaction, when that was last considered
	notBefore time.Time                  // of another attempt to compact it
}

func (s regions) of(r view.Region) *region {
	if s[r.File] == nil {
		s[r.File] = &region{live: r.Rows + r.Added, crowds: map[uint32]int{}, heat: map[transport.Addr]float64{}}
	}
	return s[r.File]
}

func (s regions) keep(v *view.View) {
	files := v.Files()
	maps.DeleteFunc(s, func(file string, _ *region) bool { return !files[file] })
}

func (r *region) deadShare() float64 { return float64(r.dead) / float64(max(r.live, 1)) }

// observe learns from a node's answer to the Prepare of v.
func (p *Planner) observe(h *host, v *view.View, prepared protocol.Prepared) {
	elapsed, probes := p.now.Sub(h.counted), map[string]uint64{}
	for _, state := range prepared.Regions {
		r := v.Region(state.ID)
		if r == nil {
			continue
		}
		known := p.regions.of(*r)
		if known.stamp == v.Stamp && (known.live != state.Live || known.digest != state.Digest) {
			p.dispute(r, h)
		}
		if v.Number >= known.number {
			known.number, known.stamp, known.live, known.digest = v.Number, v.Stamp, state.Live, state.Digest
			known.dead = max(known.dead, state.Dead) // An owner that loaded it after a merge holds fewer.
		}
		probes[r.File] = state.Probes
		if before, ok := h.probes[r.File]; ok && elapsed >= heatEvery && state.Probes >= before {
			heat := float64(state.Probes-before) / elapsed.Seconds()
			p.moving.stale = p.moving.stale || heat != known.heat[h.addr]
			known.heat[h.addr] = heat
		}
	}
	if elapsed >= heatEvery {
		h.probes, h.counted = probes, p.now
	}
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

// noteDamage marks for compaction the regions of its share that a node could not load.
func (p *Planner) noteDamage(share *view.View, prepared protocol.Prepared) {
	if !prepared.Damaged {
		return
	}
	for _, r := range share.Regions {
		if !slices.ContainsFunc(prepared.Regions, func(s protocol.RegionState) bool { return s.ID == r.ID }) {
			p.regions.of(r).damaged = true
		}
	}
}

// wantsHeat reports whether to ask a node for its counts although no view is new.
func (p *Planner) wantsHeat(h *host) bool {
	return len(p.hosts.all) > copies && len(h.loaded) > 0 && p.publishing.next == nil && p.due(h.counted.Add(heatEvery))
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

func (s regions) totalHeat(v *view.View) (total float64) {
	for _, r := range v.Regions {
		heat, _ := s.heatOf(r)
		total += heat
	}
	return total
}

// copiesFor returns how many copies a region should have. It keeps those it has
// until it is measured to need only half of them.
func (p *Planner) copiesFor(r view.Region, totalHeat float64) int {
	heat, measured := p.regions.heatOf(r)
	if !measured {
		return max(copies, len(r.Owners))
	}
	needed := heat / max(hotFloor, hotShare*totalHeat/float64(max(len(p.hosts.all), 1)))
	return max(copies, int(math.Ceil(needed)), min(len(r.Owners), int(math.Ceil(2*needed))))
}
