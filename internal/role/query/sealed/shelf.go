// Package sealed is the loaded form of regions: what a query node keeps in memory
// and on local disk, how deltas bring it from view to view, and how it is read.
//
// A region's rows are only ever appended. Which of them a view shows is a bitmap
// of that view's own, so loading a delta changes no answer at any other view.
//
// Invariant: a Snapshot shows, of each region that it has, exactly the rows that
// segment.Replay gives for its view.
package sealed

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/disk"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/index/postings"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Host is what all the collections on a node share: a disk and some cores.
type Host struct {
	// VectorCache limits the bytes of each collection's float32 vectors that are kept on the local
	// disk. It may be changed before the host is used, and so may MeasureDisk.
	VectorCache int64
	MeasureDisk func() disk.Space
	// FieldsOnly may be set then too. Regions then answer only requests that have a Field, and use no disk.
	FieldsOnly bool

	cachedBytes atomic.Int64           // the sum of the shelves'
	inMemory    atomic.Pointer[Region] // see MakeRoomForReload
	fetcher     *segment.Fetcher
	store       blob.Store
	dir         string
	images      foundImages
	loaders     chan struct{} // holds a token for each block being encoded
	lastSearch  atomic.Int64  // in seconds since started
	searches    atomic.Uint64 // ever begun
	turns       turns
	flows       flows
}

// NewHost returns a Host that keeps its regions' files in dir.
func NewHost(store blob.Store, dir string) *Host {
	h := &Host{
		VectorCache: NoLimit, MeasureDisk: func() disk.Space { return disk.Measure(dir) }, fetcher: segment.NewReadFetcher(store),
		dir: dir, loaders: make(chan struct{}, max(1, cpu.Cores()/2)),
	}
	h.store = pacedStore{store, h}
	h.lastSearch.Store(-quietAfter)
	return h
}

// Parallelism returns how many regions are worth loading at once: one more than
// may be encoded, so that the cores do not wait for the store.
func (h *Host) Parallelism() int { return cap(h.loaders) + 1 }

// Shelf holds the loaded regions of one collection. It is safe for concurrent use.
type Shelf struct {
	// Courier may be set before the shelf is used.
	Courier Courier
	// IndexWanted may be too. A read calls it when it has given Index something new to do.
	IndexWanted func()

	host   *Host
	schema *schema.Schema
	keys   keyIndex
	opener segment.Opener // until the end of a batch of loads; see Expect
	steps  atomic.Uint64
	demand demand
	// postingFields are those whose postings every region keeps.
	postingFields atomic.Pointer[[]postings.Field]
	// cachedBytes is how much of Host.VectorCache the regions use.
	cachedBytes atomic.Int64
	ownedBytes  atomic.Int64 // what the owned regions would use; see SetOwned
	// lastSnapshot is kept so that the next can share its masks.
	lastSnapshot atomic.Pointer[Snapshot]

	mu    sync.Mutex // guards the fields below
	taken []bool     // by slot
}

// NewShelf returns an empty shelf for a collection's regions.
func (h *Host) NewShelf(s *schema.Schema) *Shelf {
	shelf := &Shelf{host: h, schema: s, taken: []bool{true}} // the key index reserves slot 0
	shelf.postingFields.Store(new(postings.FieldsOf(s)))
	return shelf
}

// Bytes returns the memory that the shelf holds, apart from its regions'.
func (s *Shelf) Bytes() int64 { return s.keys.bytes() }

// Expect says that some regions are about to be loaded. The caller must call done afterwards.
func (s *Shelf) Expect(regions []view.Region) (done func()) {
	release := s.keys.reserve(int((&view.View{Regions: regions}).StoredRows()))
	return func() {
		release()
		s.opener.Forget()
	}
}

// Steps counts the regions loaded and the deltas applied, to show that a long load is alive.
func (s *Shelf) Steps() uint64 { return s.steps.Load() }

// Close frees the shelf and its remaining regions, which nothing may be using.
func (s *Shelf) Close(regions []*Region) {
	s.keys.clear() // at once, which is quicker than region by region
	for _, r := range regions {
		r.free()
	}
}

func (s *Shelf) takeSlot() (slot, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.taken, false)
	if i < 0 {
		if i = len(s.taken); i == maxSlots {
			return 0, failure.Overloaded.Errorf("a query node holds at most %d regions of a collection; add nodes", maxSlots-1)
		}
		s.taken = append(s.taken, false)
	}
	s.taken[i] = true
	return slot(i), nil
}

func (s *Shelf) returnSlot(i slot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken[i] = false
}
