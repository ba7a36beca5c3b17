package sealed

import (
	"iter"

	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/view"
)

// Snapshot is some regions, exactly as one view has them. It is immutable, and may
// be read until one of its regions is closed.
type Snapshot struct {
	shelf *Shelf
	parts []part // by rising ID
	byID  map[view.RegionID]*part
}

// part is one region of a snapshot.
type part struct {
	id     view.RegionID
	region *Region
	*version
}

func (p *part) dead() int { return p.region.buried + int(p.columns.rows) - p.count }

// Snapshot returns those of the regions that v lists and Advance has brought to it.
func (s *Shelf) Snapshot(regions []*Region, v *view.View) *Snapshot {
	byFile := make(map[string]*Region, len(regions))
	for _, r := range regions {
		byFile[r.file] = r
	}
	snap := &Snapshot{shelf: s, byID: make(map[view.RegionID]*part, len(regions))}
	for _, spec := range v.Regions {
		if r := byFile[spec.File]; r != nil {
			if at := r.ancestor(v); at != nil && at.through == v.Frontier {
				snap.parts = append(snap.parts, part{spec.ID, r, at})
			}
		}
	}
	for i := range snap.parts {
		snap.byID[snap.parts[i].id] = &snap.parts[i]
	}
	return snap
}

// Regions yields every region that the snapshot needs kept open, by rising ID.
func (s *Snapshot) Regions() iter.Seq[*Region] {
	return func(yield func(*Region) bool) {
		for _, p := range s.parts {
			if !yield(p.region) {
				return
			}
		}
	}
}

// Serves reports whether the snapshot can answer for a region.
func (s *Snapshot) Serves(id view.RegionID) bool { return s.byID[id].servable() }

func (p *part) servable() bool { return p != nil && !p.region.Damaged() }

func notLoaded(id view.RegionID) error {
	return failure.NotServed.Errorf("region %d is not loaded", id)
}

// States describes the regions that the snapshot serves.
func (s *Snapshot) States() (states []protocol.RegionState) {
	for _, p := range s.parts {
		if s.Serves(p.id) {
			states = append(states, protocol.RegionState{
				ID: p.id, Live: p.count, Dead: p.dead(), Digest: p.digest, Probes: p.region.probes.Load(),
			})
		}
	}
	return states
}
