package cellmap

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/ivf"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// keepFor is how many calls to Open a piece outlasts without being used.
	// Callers go back a few views, and between collections.
	keepFor = 64
	// readers is how many base files are read at once. In a bulk load each view
	// brings dozens, and nothing can be routed until they are in.
	readers = 32
	// readGap makes 40 MB/s of the usual centres, as blob's gentle writes are.
	readGap = 2 * time.Millisecond
)

// Cache makes atlases, reading a region's centres only once. It is safe for
// concurrent use, and one serves any number of collections.
//
// It derives each Atlas from the last one of the same collection, so that the regions
// which they have in common cost almost nothing.
type Cache struct {
	// Spread is how long Open may take over starting its reads, so that megabytes do
	// not arrive at once. Set it before the first call.
	Spread time.Duration

	store blob.Store

	mu     sync.Mutex // guards the rest
	opens  int
	latest map[string]cached[*Atlas] // by the folder of its files, which is a collection's own
	loose  map[string]cached[*entry] // by file: those lately read, or left out of a latest
}

type cached[T any] struct {
	value T
	used  int // the value of opens
}

// entry is what is kept of one base file. It is immutable.
type entry struct {
	file    string
	cells   int
	piece   *ivf.RegionCentroids
	middle  []float32
	lineage ivf.Lineage
}

// NewCache returns an empty cache.
func NewCache(store blob.Store) *Cache {
	return &Cache{store: store, latest: map[string]cached[*Atlas]{}, loose: map[string]cached[*entry]{}}
}

// Open returns the atlas of regions, which are a view's or some of them. It reads
// the store only for regions that are new to the cache, and is otherwise cheap.
// A region whose base file is damaged becomes a stray, and the next call reads it again.
func (c *Cache) Open(ctx context.Context, regions []view.Region, dim int, metric vector.Metric) (*Atlas, error) {
	return c.OpenFrom(ctx, c.store, regions, dim, metric)
}

// OpenFrom is Open with another way to the same store.
func (c *Cache) OpenFrom(ctx context.Context, store blob.Store, regions []view.Region, dim int, metric vector.Metric) (*Atlas, error) {
	folder := ""
	if len(regions) > 0 {
		folder = path.Dir(regions[0].File)
	}
	base := c.begin(folder)
	a, previous, added := base.derive(regions, metric, nil)
	for missing := c.lookUp(a.entries, added); len(missing) > 0; missing = c.lookUp(a.entries, added) {
		damaged, err := c.readAll(ctx, store, a.entries, missing, dim)
		if err != nil {
			return nil, err
		}
		if len(damaged) == 0 {
			break
		}
		a, previous, added = base.derive(regions, metric, slices.Sorted(slices.Values(append(damaged, a.Damaged...))))
	}
	pieces := make([]*ivf.RegionCentroids, len(a.entries))
	for i, e := range a.entries {
		pieces[i] = e.piece
	}
	if base.Table != nil && base.metric == metric {
		a.Table = base.Table.Update(pieces, previous)
	} else {
		a.Table = ivf.NewTable(metric, pieces)
	}
	a.Table.SetLineages(func(i int) (uint32, *ivf.Lineage) { return uint32(a.Regions[i]), &a.entries[i].lineage })
	a.places = newPlaces(a.Regions, a.entries)
	if metric == vector.IP {
		a.usualLength = usualLength(regions)
	}
	c.finish(folder, a, base.without(previous))
	return a, nil
}

// derive returns the beginnings of the Atlas of other regions. For each that is routed to, previous
// gives its position in a, or -1. Those with -1 are listed in added, and their entries have only a file.
func (a *Atlas) derive(regions []view.Region, metric vector.Metric, damaged []string) (next *Atlas, previous []int32, added []int) {
	next = &Atlas{Damaged: damaged, metric: metric, Regions: make([]view.RegionID, 0, len(regions)), entries: make([]*entry, 0, len(regions))}
	previous = make([]int32, 0, len(regions))
	old := 0
	for i := range regions {
		r := &regions[i]
		if _, isDamaged := slices.BinarySearch(damaged, r.File); isDamaged || !r.Suits(metric) {
			next.Strays = append(next.Strays, r.ID)
			continue
		}
		for old < len(a.Regions) && a.Regions[old] < r.ID {
			old++
		}
		// Drafts that were never published may have given the same ID to other files.
		if old < len(a.Regions) && a.entries[old].file == r.File {
			next.entries, previous = append(next.entries, a.entries[old]), append(previous, int32(old))
			old++
		} else {
			added = append(added, len(next.entries))
			next.entries, previous = append(next.entries, &entry{file: r.File}), append(previous, -1)
		}
		next.Regions = append(next.Regions, r.ID)
	}
	return next, previous, added
}

// without returns a's entries, less those at some rising positions. It ignores negative ones.
func (a *Atlas) without(positions []int32) (rest []*entry) {
	next := 0
	for _, position := range positions {
		if position >= 0 {
			rest, next = append(rest, a.entries[next:position]...), int(position)+1
		}
	}
	return append(rest, a.entries[next:]...)
}

// begin counts a call to Open, and returns the collection's last Atlas, or else an empty one.
func (c *Cache) begin(folder string) *Atlas {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opens++
	base := c.latest[folder].value
	if base == nil {
		return &Atlas{}
	}
	c.latest[folder] = cached[*Atlas]{base, c.opens}
	return base
}

// lookUp fills in those of the added entries that are cached, and returns the positions of the rest.
func (c *Cache) lookUp(entries []*entry, added []int) (missing []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, i := range added {
		if e := c.loose[entries[i].file].value; e != nil {
			entries[i], c.loose[e.file] = e, cached[*entry]{e, c.opens}
		} else {
			missing = append(missing, i)
		}
	}
	maps.DeleteFunc(c.latest, func(_ string, a cached[*Atlas]) bool { return c.opens-a.used > keepFor })
	maps.DeleteFunc(c.loose, func(_ string, e cached[*entry]) bool { return c.opens-e.used > keepFor })
	return missing
}

// finish makes a the collection's last Atlas, and keeps for a while the entries that it has dropped.
func (c *Cache) finish(folder string, a *Atlas, dropped []*entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest[folder] = cached[*Atlas]{a, c.opens}
	for _, e := range dropped {
		c.loose[e.file] = cached[*entry]{e, c.opens}
	}
}

// readAll fills in the missing entries from the store, apart from those whose files it returns as damaged.
func (c *Cache) readAll(ctx context.Context, store blob.Store, entries []*entry, missing []int, dim int) (damaged []string, err error) {
	damage := make([]error, len(missing))
	var group panics.Group
	group.SetLimit(readers)
	start := time.Now()
	for n, i := range missing {
		turn := start.Add(time.Duration(n) * min(readGap, c.Spread/time.Duration(len(missing))))
		if pause := time.Until(turn); pause > 0 {
			_ = wait.Sleep(ctx, pause) // the read will fail too
		}
		group.Go(func() (err error) {
			entries[i], err = c.read(ctx, store, entries[i].file, dim)
			if errors.Is(err, segment.ErrDamaged) {
				damage[n] = err
				return nil
			}
			return err
		})
	}
	err = group.Wait()
	return segment.DamagedFiles(errors.Join(damage...)), err
}

func (c *Cache) read(ctx context.Context, store blob.Store, file string, dim int) (*entry, error) {
	base, err := segment.OpenBase(ctx, store, file)
	if err != nil {
		return nil, err
	}
	piece := ivf.NewRegionCentroids(dim, base.Centres)
	e := &entry{file: file, cells: piece.Cells(), piece: piece, middle: Middle(base.Centres, dim), lineage: base.Lineage}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.loose[file] = cached[*entry]{e, c.opens}
	return e, nil
}
