package sealed

import (
	"container/heap"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
)

// An iterator's later pages defeat the zone map, since every zone has a key that an earlier page returned. Each page would
// then compare every key that the node holds. So those pages sort each region's rows by key, once, and merge the regions.
// See journal/performance/import-and-iterators.md.

const (
	// keyOrderLife is how long an unused keyOrder is kept. It takes four bytes a row.
	keyOrderLife = time.Minute
	// scansBeforeSorting keeps a lone query with a lower bound from paying for a sort, which costs many scans.
	scansBeforeSorting = 4
	// sortedPerRead is how many rows a read sorts before it leaves the other regions to later reads.
	sortedPerRead = 1 << 17
	// A region is sorted again once it has grown by one part in resortShare.
	resortShare = 8
)

// keyOrder lists a region's first rows, live or not, by rising key. It is immutable.
type keyOrder struct {
	rows    []uint32
	columns columns // with at least those rows, which an older version may lack
	expiry  *time.Timer
}

// keyOrderCache holds a region's keyOrder while iterators use it. Reads that race to make one each use their own.
type keyOrderCache struct {
	order  atomic.Pointer[keyOrder]
	misses atomic.Int32 // since one was last made
}

// keyOrderOf returns an order that has most of a source's rows, or nil. It may sort them if *budget is positive, and charges them to it.
func (r *Reader) keyOrderOf(s *source, budget *int) *keyOrder {
	cache := &s.region.byKey
	order := cache.order.Load()
	if order != nil && len(order.rows)+len(order.rows)/resortShare >= int(s.columns.rows) {
		order.expiry.Reset(keyOrderLife)
		return order
	}
	if cache.misses.Add(1) < scansBeforeSorting || *budget <= 0 {
		return nil
	}
	*budget -= int(s.columns.rows)
	order = &keyOrder{rows: r.sortByKey(&s.columns), columns: s.columns}
	order.expiry = time.AfterFunc(keyOrderLife, func() { cache.order.CompareAndSwap(order, nil) })
	cache.order.Store(order)
	cache.misses.Store(0)
	return order
}

func (r *Reader) sortByKey(c *columns) []uint32 {
	keyed := make([]keyedRow, c.rows)
	for row := range c.rows {
		keyed[row].key, keyed[row].row = c.key(row), row
	}
	compared := 0
	slices.SortFunc(keyed, func(a, b keyedRow) int {
		compared++
		if compared%paceEvery == 0 {
			r.step()
		}
		return a.key.Compare(b.key)
	})
	rows := make([]uint32, len(keyed))
	for i := range keyed {
		rows[i] = keyed[i].row
	}
	return rows
}

// keyCursor is a place in one region's keyOrder.
type keyCursor struct {
	keyedRow
	columns *columns
	rest    []uint32
}

// advance moves to the next row, and reports whether there is one.
func (c *keyCursor) advance() bool {
	const ahead = 8
	if len(c.rest) == 0 {
		return false
	}
	if len(c.rest) > 2*ahead {
		c.columns.prefetchStart(c.rest[2*ahead])
		c.columns.prefetchRecord(c.rest[ahead])
	}
	c.row, c.rest = c.rest[0], c.rest[1:]
	c.key = c.columns.key(c.row)
	return true
}

// cursorHeap implements heap.Interface, with the lowest key first.
type cursorHeap []*keyCursor

func (h cursorHeap) Len() int           { return len(h) }
func (h cursorHeap) Less(i, j int) bool { return h[i].key.Compare(h[j].key) < 0 }
func (h cursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursorHeap) Push(c any)        { *h = append(*h, c.(*keyCursor)) }

func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// lowestByKeyOrder offers a Scan's rows from among those in the sources' keyOrders, and returns how many rows each of those has. It
// narrows keys to the ones that still matter. It returns nil, and offers none, if a source lacks an order or too few rows pass the filter.
func (r *Reader) lowestByKeyOrder(keys *filter.KeyRange) (covered []int) {
	firstPage := keys.Min.Int == math.MinInt64
	if firstPage || r.q.After != nil {
		return nil
	}
	orders, budget := make([]*keyOrder, r.asked), sortedPerRead
	for i, s := range r.sources[:r.asked] {
		orders[i] = r.keyOrderOf(s, &budget)
	}
	if slices.Contains(orders, nil) {
		return nil
	}
	cursors := make(cursorHeap, 0, len(orders))
	for i, order := range orders {
		first := sort.Search(len(order.rows), func(j int) bool { return !keys.Below(order.columns.key(order.rows[j])) })
		c := &keyCursor{columns: &order.columns, rest: order.rows[first:]}
		c.source = r.sources[i]
		if c.advance() {
			cursors = append(cursors, c)
		}
		covered = append(covered, len(order.rows))
	}
	passed, ok := r.mergeCursors(cursors, keys)
	if !ok {
		return nil
	}
	for _, at := range passed {
		r.offer(at.source, at.row, read.Hit{})
	}
	return covered
}

// mergeCursors returns up to the limit of the first rows that pass the filter, and ends keys at the
// last if there are that many. It gives up if most rows fail, since a scan can use the scalar indexes.
func (r *Reader) mergeCursors(cursors cursorHeap, keys *filter.KeyRange) (passed []sourceRow, ok bool) {
	const spareTests = 1024
	heap.Init(&cursors)
	for tested := 0; len(cursors) > 0 && !keys.Above(cursors[0].key); tested++ {
		if tested > spareTests+testsPerResult*len(passed) {
			return nil, false
		}
		c := cursors[0]
		if c.source.visible.has(c.row) && r.passes(c.source, c.row) {
			passed = append(passed, c.sourceRow)
		}
		if len(passed) == r.q.Limit {
			keys.LimitTo(c.key)
			break
		}
		if c.advance() {
			heap.Fix(&cursors, 0)
		} else {
			heap.Pop(&cursors)
		}
	}
	return passed, true
}
