package sealed

import (
	"cmp"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file decides which float32 vectors a node keeps on its disk. It keeps all that it has room for, because a
// read that needs any other fails while the object store is down. Beyond a collection's view.AssuredVectorBytes
// they take only space that the disk can spare, and give it back when the disk fills.

// NoLimit is the Host.VectorCache that leaves the disk as the only limit.
const NoLimit = math.MaxInt64 / 4

// SetOwned tells the shelf which regions the published view gives this node.
func (s *Shelf) SetOwned(regions []view.Region) {
	s.ownedBytes.Store(s.recordBytes((&view.View{Regions: regions}).StoredRows()))
}

// recordBytes returns how much of the cache some rows take.
func (s *Shelf) recordBytes(rows int64) int64 { return 4 * rows * int64(s.schema.Dim+trailerLen) }

// roomUnder returns how many more bytes the shelf may cache under a limit. If the owned regions fit,
// a second copy of them does not count: a compaction's output is loaded while its input still serves.
func (s *Shelf) roomUnder(limit int64) int64 {
	if owned := s.ownedBytes.Load(); owned <= limit {
		limit += owned
	}
	return limit - s.cachedBytes.Load()
}

// spareDisk returns the free space beyond twice what inserts must leave, so that caching vectors never makes the disk nearly full.
func (h *Host) spareDisk() int64 {
	space := h.MeasureDisk()
	return space.ForInserts() - space.Reserve()
}

// hasRoom reports whether the shelf may cache some more bytes. The vectors of all collections together
// leave a third of their size spare, for compaction and for the other roles that share the disk.
func (s *Shelf) hasRoom(bytes int64) bool { return s.hasRoomAnd(bytes, 0) }

// hasRoomAnd is hasRoom, with some more bytes to be left on the disk.
func (s *Shelf) hasRoomAnd(bytes, margin int64) bool {
	if bytes > s.roomUnder(s.host.VectorCache) {
		return false
	}
	return bytes <= s.roomUnder(view.AssuredVectorBytes) || s.host.spareDisk()-bytes-margin >= (s.host.cachedBytes.Load()+bytes)/3
}

// overflows reports whether the shelf should give up some of the vectors that it has cached.
func (s *Shelf) overflows() bool {
	return s.roomUnder(s.host.VectorCache) < 0 || s.roomUnder(view.AssuredVectorBytes) < 0 && s.host.spareDisk() < 0
}

func (s *Shelf) addCached(bytes int64) {
	s.cachedBytes.Add(bytes)
	s.host.cachedBytes.Add(bytes)
}

// HasAllVectors reports whether no read of the region needs the object store.
func (r *Region) HasAllVectors() bool { return r.originals.firstRefined.Load() == math.MaxUint32 }

// regainMargin is the share of the cached bytes that the disk must also have spare before vectors are fetched again. A node at the
// edge of its disk would otherwise reload a region whenever a compaction freed some room, and lose those vectors at the next seal.
const regainMargin = 16

// ToReload returns one of the regions that should be loaded afresh, or nil. It prefers those that come first. Either it
// has vectors for which there is no room, or it lacks some and there is now room for those of all the regions. Nothing is given up while
// freeing is true, which says that other regions are about to release their room. If watch is true, the answer depends on the disk's free
// space, and the caller should ask again soon. It must not race with Advance.
func (s *Shelf) ToReload(regions []*Region, freeing bool) (reload *Region, watch bool) {
	var mostCached, lackedBytes int64
	var lacking *Region
	for _, r := range regions {
		mostCached = max(mostCached, r.originals.cachedBytes)
		if !r.HasAllVectors() {
			lacking = cmp.Or(lacking, r)
			lackedBytes += s.recordBytes(int64(r.columns.rows)+int64(r.buried)) - r.originals.cachedBytes
		}
	}
	watch = s.roomUnder(view.AssuredVectorBytes) < 0 || lacking != nil && s.host.VectorCache > view.AssuredVectorBytes
	if !freeing && s.overflows() {
		i := slices.IndexFunc(regions, func(r *Region) bool { return 2*r.originals.cachedBytes > mostCached })
		if i < 0 {
			return nil, watch
		}
		return regions[i], watch
	}
	// The new copy is made beside the old.
	if lacking != nil && s.hasRoomAnd(lackedBytes+lacking.originals.cachedBytes, s.host.cachedBytes.Load()/regainMargin) {
		return lacking, watch
	}
	return nil, watch
}

// MakeRoomForReload moves a region's vectors to memory if the disk is too full for the smaller copy that is to replace it.
// The region serves throughout. A node keeps one region there at most, until it is closed. It must not race with Advance.
func (r *Region) MakeRoomForReload() error {
	host, o := r.shelf.host, r.originals
	if !r.shelf.overflows() || disk.CheckRoom(host.dir, int(o.offset(r.columns.rows))) == nil || !host.inMemory.CompareAndSwap(nil, r) {
		return nil
	}
	r.image.Remove()
	err := disk.MoveToMemory(o.file)
	if err != nil {
		host.inMemory.Store(nil)
	}
	return err
}
