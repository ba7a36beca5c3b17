package sealed

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/vector/kernel"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Snapshot is some regions, exactly as one view has them. It is immutable, and may
// be read until one of its regions is closed.
type Snapshot struct {
	shelf    *Shelf
	number   view.Number
	frontier hlc.Timestamp
	parts    []part // by rising ID
	byID     map[view.RegionID]*part
	// deltas are the lists in which to look for a row's file; see NotePublished.
	deltas      atomic.Pointer[[][]view.Delta]
	checkpoints atomic.Pointer[[]view.Checkpoint] // which have the rows of older deltas
	published   bool
	masks       *masks // shared with the snapshot before, if that has the very same rows
}

// NotePublished gives the snapshot the deltas of a published view. A view that is only being prepared
// lists just its newest deltas, so its snapshot is told of the published view before it, and later of
// the first that is not before it. Further views are ignored. Calls must not run at once.
func (s *Snapshot) NotePublished(v *view.View) {
	if !s.published {
		s.published = v.Number >= s.number
		s.checkpoints.Store(new(v.Checkpoints))
		s.deltas.Store(new(append([][]view.Delta{v.Deltas}, *s.deltas.Load()...)))
	}
}

// files returns where the store has the rows of a region.
func (s *Snapshot) files(id view.RegionID, base string) *segment.Files {
	deltas := slices.Clip(*s.deltas.Load())
	return &segment.Files{Region: id, Base: base, Deltas: append(deltas, view.Runs(*s.checkpoints.Load(), id))}
}

// NeedsStore reports whether some of the snapshot's vectors are only in the object store.
func (s *Snapshot) NeedsStore() bool {
	return slices.ContainsFunc(s.parts, func(p part) bool {
		return p.columns.rows > 0 && !p.region.originals.hasVector(p.columns.rows-1)
	})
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
	snap := &Snapshot{shelf: s, number: v.Number, frontier: v.Frontier, byID: make(map[view.RegionID]*part, len(regions))}
	snap.checkpoints.Store(new(v.Checkpoints))
	snap.deltas.Store(&[][]view.Delta{v.Deltas})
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
	// Views are still published while seals are stalled, which is when the masks are largest.
	if last := s.lastSnapshot.Load(); last != nil && last.frontier == snap.frontier && slices.Equal(last.parts, snap.parts) {
		snap.masks = last.masks
	} else {
		snap.masks = last.inheritMasks(snap.frontier)
	}
	s.lastSnapshot.Store(snap)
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

// lookUp appends the part for each of the regions, or nil where there is none, and starts to
// load what a read needs of them. A search names about one region for every five cells, and each
// is a chain of cache misses. Taking one link of all the chains at a time lets the misses overlap.
func (s *Snapshot) lookUp(parts []*part, regions []protocol.RegionCells) []*part {
	for i := range regions {
		parts = append(parts, s.byID[regions[i].ID])
	}
	for _, p := range parts {
		if p != nil {
			kernel.PrefetchValue(p.region)
			kernel.PrefetchValue(p.version)
		}
	}
	return parts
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
