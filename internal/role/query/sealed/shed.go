package sealed

import (
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/index/rabitq"
)

// Codes are seven eighths of a row's memory. A node frees those of dead rows by
// itself, because waiting for compaction would make a choice between memory and
// bytes written to the store.
const (
	// A region's codes are copied once one in shedShare is of no use. So a delete
	// costs the copying of that many rows, and half as large a share lies dead.
	shedShare = 12
	// shedRows bounds the copying in one call, which the next view must wait for.
	shedRows = 1 << 18
)

// codes is a region's index and its scalar indexes. The region's writer replaces it while searches
// are using it, and the replacement may share its parts.
type codes struct {
	*rabitq.Index
	scalars     scalars
	scalarBytes int64
	next        *codes // what replaced it; only the writer reads this
	pins        atomic.Int32
}

// replaceCodes publishes new codes, and frees the old ones once no search has them.
func (r *Region) replaceCodes(index *rabitq.Index, s scalars) {
	old := r.codes.Load()
	old.next = &codes{Index: index, scalars: s, scalarBytes: s.bytes()}
	r.codes.Store(old.next)
	r.spent = append(r.spent, old)
	r.closeSpent()
}

// close frees the parts that c did not hand on. All earlier codes must have been closed.
func (c *codes) close() {
	for _, x := range c.scalars {
		if c.next == nil || !slices.ContainsFunc(c.next.scalars, func(y *scalar) bool { return y.lists == x.lists }) {
			x.lists.Close()
		}
	}
	if c.next == nil || c.next.Index != c.Index {
		c.Close()
	}
}

// pinCodes returns the region's index, which stays open until unpin.
func (r *Region) pinCodes() *codes {
	for {
		c := r.codes.Load()
		if c.pins.Add(1); r.codes.Load() == c {
			return c
		}
		c.unpin()
	}
}

func (c *codes) unpin() { c.pins.Add(-1) }

// Shed frees the codes of rows that no view shows or ever will, where they are many,
// moves codes into the gaps that closed regions have left, and joins up fragmented cells. It must be given every
// snapshot that can still be read, and must not race with Advance. It reports whether
// a later call may have more to do.
func (s *Shelf) Shed(regions []*Region, snapshots []*Snapshot) (more bool) {
	shown := map[*Region][]*version{}
	for _, snapshot := range snapshots {
		for _, p := range snapshot.parts {
			shown[p.region] = append(shown[p.region], p.version)
		}
	}
	pacer, mark, copied := s.host.newUpkeepPacer(), rabitq.FindHighWaterMark(), 0
	for _, r := range regions {
		more = r.closeSpent() || more
		// The first test spares most regions the union of their bitmaps.
		wasteful := r.wastes(r.settled.count) && r.wastes(r.needed(shown[r]).count())
		if copied < shedRows && (wasteful || r.slowedByFragments() || mark.Strands(r.codes.Load().Index)) {
			r.repack(r.needed(shown[r]), &pacer)
			mark, copied, more = rabitq.FindHighWaterMark(), copied+r.coded()*(1+len(r.codes.Load().scalars)), true
		}
	}
	return more
}

// coded returns how many rows have codes.
func (r *Region) coded() int { return int(r.columns.rows) - r.shed }

func (r *Region) wastes(needed int) bool { return (r.coded()-needed)*shedShare > r.coded() }

// slowedByFragments reports whether repacking would pay for itself in faster searches. An extra run
// costs a probe about as much as copying two rows does, so a region waits until its probes have
// lost that much. A bulk load, or a region that is seldom searched, then copies nothing.
func (r *Region) slowedByFragments() bool {
	return r.codes.Load().Fragmented() && 2*(r.probes.Load()-r.probesAtRepack) > uint64(r.coded())
}

// needed returns the rows that are live in one of the versions, or in one of the
// region's own, from which all later ones will descend.
func (r *Region) needed(versions []*version) bitmap {
	rows := r.settled.live.copyFor(r.columns.rows)
	for _, v := range slices.Concat(versions, r.tentative) {
		rows.include(v.live)
	}
	return rows
}

func (r *Region) repack(needed bitmap, pacer *pacer) {
	old := r.codes.Load()
	packed := old.Repack(func(row uint32) bool { pacer.step(); return needed.has(row) })
	b := indexBuilder{Index: packed, columns: &r.columns, pacer: pacer}
	r.replaceCodes(packed, b.carryOver(old, needed))
	r.shed, r.probesAtRepack = int(r.columns.rows)-needed.count(), r.probes.Load()
}

// closeSpent frees the replaced codes that no search has, and reports whether any remain.
func (r *Region) closeSpent() bool {
	for len(r.spent) > 0 && r.spent[0].pins.Load() == 0 {
		r.spent[0].close()
		r.spent = slices.Delete(r.spent, 0, 1)
	}
	return len(r.spent) > 0
}
