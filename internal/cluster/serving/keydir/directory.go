// Package keydir tells which regions may hold a key, so that a read by key need
// not ask them all. The keys are divided by hash among the gateways, and each learns
// its part from the query nodes. It is in no file, and is kept only for the
// collections that are read by key.
//
// Invariant: a directory answers for exactly the view that it is asked about, or
// refuses. It may name too many regions, but never leaves out one that has the key.
package keydir

import (
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// editionGrace is how long a view is answered for once a later one is. Gateways
	// that have yet to hear of that one get about as long from the query nodes.
	editionGrace = 3 * time.Second
	// A view is not answered for while more than one region in unreadShare is unread,
	// since the other holder, or the view before, will likely do better.
	unreadShare = 8
	// hashesPerLock are added in about 100 µs, which is as long as a lookup waits.
	hashesPerLock = 512
)

// directory is some partitions of one collection. Any goroutine may call find and
// bytes. The rest is for one at a time, and has no clock or socket of its own.
type directory struct {
	mu       sync.RWMutex // guards changes to the fields below, and reads by find and bytes
	table    *table
	names    []view.RegionID // by slot
	editions []edition       // oldest first

	tracks map[view.RegionID]*track
	slots  slots
	built  bool // there was a time when every region had been read, if not up to date

	reverted view.Number // of the views from which the tracks were read
}

// edition says that the table has every key of a view, but for those of some regions.
type edition struct {
	number   view.Number
	stamp    uint64
	unread   []view.RegionID
	replaced time.Time // zero for the newest
}

func newDirectory(s shape) *directory {
	return &directory{table: newTable(s), tracks: map[view.RegionID]*track{}}
}

// find returns the regions of a view that may hold the keys with those hashes, among
// others that are not in the view. It reports false if it cannot tell.
func (d *directory) find(stamp uint64, hashes []uint64) ([]view.RegionID, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	i := slices.IndexFunc(d.editions, func(e edition) bool { return e.stamp == stamp })
	if i < 0 {
		return nil, false
	}
	var slots []slot
	for _, hash := range hashes {
		if !d.table.partitions.Holds(hash) {
			return nil, false
		}
		slots = d.table.find(hash, slots)
	}
	regions := slices.Clone(d.editions[i].unread)
	for _, s := range slots {
		regions = append(regions, d.names[s])
	}
	return regions, true
}

func (d *directory) bytes() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.table.bytes
}

// warm reports whether the directory answers for any view.
func (d *directory) warm() bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return len(d.editions) > 0
}

func (d *directory) add(hashes []uint64, s slot) {
	for some := range slices.Chunk(hashes, hashesPerLock) {
		d.change(func() {
			for _, hash := range some {
				d.table.add(hash, s)
			}
		})
	}
}

// change edits the table under the lock. If edit panics, the directory answers for no view
// from then on, since its table may have lost keys.
func (d *directory) change(edit func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	editions := d.editions
	d.editions = nil
	edit()
	d.editions = editions
}

// publish starts answering for v if enough of it has been read, and reports whether
// all of it has.
func (d *directory) publish(v *view.View, now time.Time) (whole bool) {
	var unread []view.RegionID
	begun := true
	for _, r := range v.Regions {
		if through := d.tracks[r.ID].through; through != v.Frontier {
			unread, begun = append(unread, r.ID), begun && through != 0
		}
	}
	d.built = d.built || begun
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.editions {
		if e := &d.editions[i]; e.replaced.IsZero() {
			e.replaced = now
		}
	}
	d.editions = slices.DeleteFunc(d.editions, func(e edition) bool {
		return e.stamp == v.Stamp || now.Sub(e.replaced) > editionGrace
	})
	if d.built && len(unread)*unreadShare <= len(v.Regions) {
		d.editions = append(d.editions, edition{number: v.Number, stamp: v.Stamp, unread: unread})
	}
	return len(unread) == 0
}
