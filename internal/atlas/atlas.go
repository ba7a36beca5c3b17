// Package atlas turns a view into a map of its cells, for the gateways that
// route queries and the index nodes that route rows.
//
// Invariant: every region of the view is either in the table or a stray, so a
// search that visits its routed cells and all strays overlooks no region.
package atlas

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/panics"
	"github.com/parcelbright/tidewater/internal/router"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/vector"
	"github.com/parcelbright/tidewater/internal/view"
	"github.com/parcelbright/tidewater/internal/wait"
)

// Atlas is the cells of some regions. It is immutable.
type Atlas struct {
	Table *router.Table
	// Regions holds the ID that each router.Probe's Region stands for. They rise.
	Regions []view.RegionID
	// Strays are the regions whose cells were drawn for another metric. Nothing
	// is routed to them, and a search must visit each of them whole.
	Strays []view.RegionID

	middles [][]float32
	places  map[view.RegionID]place // every growing row is looked up here, at each view
}

// place is a region's position in the table, and its number of cells.
type place struct{ position, cells uint32 }

// Tag names the cell that a probe of the table found.
func (a *Atlas) Tag(p router.Probe) schema.Tag {
	return schema.Tag{Region: uint32(a.Regions[p.Region]), Cell: p.Cell}
}

// Find is the inverse of Tag. It reports false if the cell is not in the table.
func (a *Atlas) Find(tag schema.Tag) (router.Probe, bool) {
	p := a.places[view.RegionID(tag.Region)]
	return router.Probe{Region: int(p.position), Cell: tag.Cell}, tag.Cell < p.cells
}

// Locate returns a region's position in the table and its number of cells, which is 0 if the
// region is not in the table.
func (a *Atlas) Locate(id view.RegionID) (position, cells int) {
	p := a.places[id]
	return int(p.position), int(p.cells)
}

// Middle returns the mean of a region's centres, which lie end to end. The table
// looks for a vector's cells only in the regions whose middles are nearest to it.
func Middle(centres []float32, dim int) []float32 {
	mean := make([]float32, dim)
	if cells := len(centres) / dim; cells > 0 {
		vector.Mean(mean, cells, func(i int) []float32 { return centres[i*dim:][:dim] })
	}
	return mean
}

// Nearer returns how many regions have their middle within a squared distance of a point.
func (a *Atlas) Nearer(point []float32, distance float32) (regions int) {
	for _, middle := range a.middles {
		if vector.SquaredL2(point, middle) < distance {
			regions++
		}
	}
	return regions
}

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
type Cache struct {
	// Spread is how long Open may take over starting its reads, so that megabytes do
	// not arrive at once. Set it before the first call.
	Spread time.Duration

	store blob.Store

	mu     sync.Mutex // guards opens and pieces
	opens  int
	pieces map[string]*entry // by base file
}

type entry struct {
	piece  *router.Piece
	middle []float32
	used   int // the value of opens
}

// NewCache returns an empty cache.
func NewCache(store blob.Store) *Cache { return &Cache{store: store, pieces: map[string]*entry{}} }

// Open returns the atlas of regions, which are a view's or some of them. It reads
// the store only for regions that are new to the cache, and is otherwise cheap.
func (c *Cache) Open(ctx context.Context, regions []view.Region, dim int, metric vector.Metric) (*Atlas, error) {
	a, files := &Atlas{Regions: make([]view.RegionID, 0, len(regions))}, make([]string, 0, len(regions))
	for _, r := range regions {
		if r.Suits(metric) {
			a.Regions, files = append(a.Regions, r.ID), append(files, r.File)
		} else {
			a.Strays = append(a.Strays, r.ID)
		}
	}
	entries, missing := c.lookUp(files)
	var group panics.Group
	group.SetLimit(readers)
	start := time.Now()
	for n, i := range missing {
		turn := start.Add(time.Duration(n) * min(readGap, c.Spread/time.Duration(len(missing))))
		if pause := time.Until(turn); pause > 0 {
			_ = wait.Sleep(ctx, pause) // the read will fail too
		}
		group.Go(func() (err error) {
			entries[i], err = c.read(ctx, files[i], dim)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	pieces := make([]*router.Piece, len(entries))
	a.middles, a.places = make([][]float32, len(entries)), make(map[view.RegionID]place, len(entries))
	for i, e := range entries {
		pieces[i], a.middles[i], a.places[a.Regions[i]] = e.piece, e.middle, place{uint32(i), uint32(e.piece.Cells())}
	}
	a.Table = router.NewTable(metric, pieces)
	return a, nil
}

// lookUp returns each file's entry, and the positions of those that have none.
func (c *Cache) lookUp(files []string) (entries []*entry, missing []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.opens++
	entries = make([]*entry, len(files))
	for i, file := range files {
		if e := c.pieces[file]; e != nil {
			entries[i], e.used = e, c.opens
		} else {
			missing = append(missing, i)
		}
	}
	maps.DeleteFunc(c.pieces, func(_ string, e *entry) bool { return c.opens-e.used > keepFor })
	return entries, missing
}

func (c *Cache) read(ctx context.Context, file string, dim int) (*entry, error) {
	base, err := segment.OpenBase(ctx, c.store, file)
	if err != nil {
		return nil, err
	}
	e := &entry{piece: router.NewPiece(dim, base.Centres), middle: Middle(base.Centres, dim)}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pieces[file], e.used = e, c.opens
	return e, nil
}
