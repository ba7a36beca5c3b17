package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// heatEvery is how long probes are counted for one reading of heat.
	heatEvery = 10 * time.Second
	// One copy of a region should take at most hotShare of a node's part of the
	// probes. Below hotFloor probes a second, under 1% of a core, it does not matter.
	hotShare, hotFloor = 0.5, 2000
	// searchedAbove is the probes a second on each query node, some tens of searches, from which
	// background work gives way to searches. A probe of wide rows counts for several.
	searchedAbove = 2000
)

// regionStats holds what the planner has learnt of regions and views do not say.
// It guides decisions but none is wrong without it, so it is not stored.
type regionStats struct {
	*env
	byFile       map[string]*region
	alignedTo    *view.View
	aligned      []*region // see knownOfView
	heat         float64   // the sum of heatOf over the view, kept up to date as either changes
	probedBefore bool      // some node has searched a region, at any time
	heatChanged  bool      // see takeHeatChanged
}

type region struct {
	file string        // its key in byFile, or empty once it is forgotten
	id   view.RegionID // as align last saw it

	// The counts are from an owner of the view with this number and stamp.
	number     view.Number
	stamp      uint64
	live, dead int
	digest     uint32
	reporter   transport.Addr // the first owner to give them
	seconded   bool           // another has given the same

	// Its AddedBytes were addedThen when this planner last began a checkpoint of it, at checkpointedAt.
	checkpointedAt hlc.Timestamp
	addedThen      int

	crowds       map[uint32]int             // rows added to each cell, in seals where it got the most
	crowd        int                        // the greatest of those
	heat         map[transport.Addr]float64 // probes a second on each owner
	popularity   popularity
	spared       bool      // it has been kept once although no view listed it
	damaged      bool      // some node cannot read it from the store, but an owner may lend its rows
	disputed     bool      // two owners have had different rows in one view, so only its files can be trusted
	filledByLoad bool      // a load left it with more added rows than a collection at rest has
	unlikeFiles  bool      // a checkpoint of it has differed from its owners, so it gets no more
	due          bool      // for compaction, when that was last considered
	outdated     bool      // a compaction of it has been discarded; see outdated.go
	notBefore    time.Time // of another attempt to compact it
	failure      error     // of the last attempt that failed
}

func (s *regionStats) of(r view.Region) *region {
	known := s.byFile[r.File]
	if known == nil {
		known = &region{file: r.File, live: r.Rows + r.Added, crowds: map[uint32]int{}, heat: map[transport.Addr]float64{}}
		s.byFile[r.File] = known
	}
	return known
}

// align returns what is known of each of some regions. Most will be in last, its result for an earlier
// list. Walking that is several times quicker than looking up their files.
func (s *regionStats) align(list []view.Region, last []*region) []*region {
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
func (s *regionStats) knownOfView() []*region {
	if s.alignedTo != s.view {
		s.alignedTo, s.aligned = s.view, s.align(s.view.Regions, s.aligned)
	}
	return s.aligned
}

// notePublished takes account of a new view, which replaced prev.
func (s *regionStats) notePublished(prev *view.View) {
	for before, after := range s.view.Pairs(prev) {
		if ownersDiffer(before, after) {
			s.heat += s.heatOrZero(after) - s.heatOrZero(before)
		}
	}
	// Forgetting the regions that are gone takes a pass over all of them, so it waits until there are enough.
	if regions := len(s.view.Regions); len(s.byFile) <= regions+regions/16 {
		return
	}
	files := s.view.Files()
	for file, known := range s.byFile {
		// A compaction's output has inherited its popularity before any view lists it.
		if !files[file] && known.number == 0 && known.popularity.readings > 0 && !known.spared {
			known.spared = true
		} else if !files[file] {
			known.file = ""
			delete(s.byFile, file)
		}
	}
}

// ownersDiffer reports whether a region has come, gone or moved between two views.
func ownersDiffer(before, after *view.Region) bool {
	return before == nil || after == nil || !slices.Equal(before.Owners, after.Owners)
}

func (r *region) deadShare() float64 { return float64(r.dead) / float64(max(r.live, 1)) }

// observe learns from a node's answer to the Prepare of its share of v.
func (q *queryNodes) observe(h *host, v, share *view.View, prepared protocol.Prepared) {
	if prepared.LowMemory != h.lowMemory {
		q.log.Warn("query node's memory changed state", "node", h.addr, "low", prepared.LowMemory)
		h.lowMemory = prepared.LowMemory
	}
	h.spareMemory = prepared.SpareMemory
	q.processors.note(q.now, h.addr, prepared.Busy)
	elapsed, probes := q.now.Sub(h.counted), map[string]uint64{}
	if h.counted.IsZero() {
		// The age of the first count is unknown. Taking it for recent keeps a new planner from rushing work beside searches.
		elapsed = heatEvery
	}
	var probed uint64
	h.known = q.stats.align(share.Regions, h.known)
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
			known = q.stats.of(*r)
		}
		if known.stamp == v.Stamp && (known.live != state.Live || known.digest != state.Digest) {
			q.stats.dispute(r, h)
		}
		if v.Number >= known.number {
			if known.stamp != v.Stamp {
				known.reporter, known.seconded = h.addr, false
			}
			known.seconded = known.seconded || known.reporter != h.addr
			known.number, known.stamp, known.live, known.digest = v.Number, v.Stamp, state.Live, state.Digest
			known.dead = max(known.dead, state.Dead) // An owner that loaded it after a merge holds fewer.
		}
		q.stats.probedBefore = q.stats.probedBefore || state.Probes > 0
		if elapsed < heatEvery {
			continue
		}
		probes[r.File] = state.Probes
		probed += state.Probes - min(state.Probes, h.probes[r.File]) // A new region counts from zero.
		if before, ok := h.probes[r.File]; ok && state.Probes >= before {
			q.stats.setHeat(r, h.addr, float64(state.Probes-before)/elapsed.Seconds())
		}
	}
	if elapsed >= heatEvery {
		h.probes, h.counted, h.probeRate = probes, q.now, float64(probed)/elapsed.Seconds()
	}
}

// setHeat records the probes a second on one copy of a region, which may be of any view.
func (s *regionStats) setHeat(r *view.Region, owner transport.Addr, heat float64) {
	known := s.of(*r)
	s.heatChanged = s.heatChanged || heat != known.heat[owner]
	if current := s.view.Region(r.ID); current != nil && current.File == r.File && slices.Contains(current.Owners, owner) {
		s.heat += heat - known.heat[owner]
	}
	known.heat[owner] = heat
}

// takeHeatChanged reports whether any region's heat has changed since it last ran.
func (s *regionStats) takeHeatChanged() bool {
	changed := s.heatChanged
	s.heatChanged = false
	return changed
}

// dispute has a region rewritten from its files. Owners are compared at every view, and
// not just by compaction, since by then one may have been replaced by a copy of the other.
func (s *regionStats) dispute(r *view.Region, h *host) {
	if known := s.of(*r); !known.disputed {
		known.disputed = true
		s.miscounts++
		s.log.Error("the owners of a region disagree about its rows", "region", r.ID, "owners", r.Owners, "last", h.addr)
	}
}

// wantsHeat reports whether to ask a node for its counts although no view is new.
func (q *queryNodes) wantsHeat(h *host) bool {
	wanted := len(q.all) > copies && len(h.loaded) > 0 || q.lacksRoom(h.addr)
	return wanted && q.draft == nil && q.reachedOrWake(h.counted.Add(heatEvery))
}

// noteSeal learns from a seal whose view has just been published.
func (s *regionStats) noteSeal(sealed *protocol.Sealed) {
	for _, section := range sealed.Sections {
		known := s.of(*s.view.Region(section.Region))
		known.crowds[section.Busiest] += section.Crowd
		known.crowd = max(known.crowd, known.crowds[section.Busiest])
	}
}

// heatOf returns the probes a second on all of a region's copies, and whether
// every copy has been measured.
func (s *regionStats) heatOf(r view.Region) (heat float64, measured bool) {
	known, measured := s.byFile[r.File], true
	if known == nil {
		return 0, false
	}
	for _, owner := range r.Owners {
		reading, ok := known.heat[owner]
		heat, measured = heat+reading, measured && ok
	}
	return heat, measured
}

func (s *regionStats) heatOrZero(r *view.Region) (heat float64) {
	if r != nil {
		heat, _ = s.heatOf(*r)
	}
	return heat
}

// watchLoad adds up the nodes' cores and their searches.
func (q *queryNodes) watchLoad() {
	probes, counted := 0.0, false
	q.cores = 0
	for _, h := range q.all {
		probes += h.probeRate
		counted = counted || !h.counted.IsZero()
		q.cores += max(h.cores, 1)
	}
	q.ingest.searchesKnown = counted
	q.ingest.searched = probes*float64(vector.Breadth(q.collection.Schema.Dim)) > searchedAbove*float64(min(len(q.all), manyHosts))
}
