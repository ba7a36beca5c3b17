package sealed

import (
	"slices"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/cell"
)

// Codes are seven eighths of a row's memory. A node frees those of dead rows by
// itself, because waiting for compaction would make a choice between memory and
// bytes written to the store.
const (
	// A region's codes are copied once one in shedShare is of no use. So a delete
	// costs the copying of that many rows, and half as large a share lies dead.
	shedShare = 25
	// shedRows bounds the copying in one call, which the next view must wait for.
	shedRows = 1 << 18
)

// codes is a region's index, which Shed replaces while searches are using it.
type codes struct {
	*cell.Index
	pins    atomic.Int32
	scalars scalars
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
// and moves codes into the gaps that closed regions have left. It must be given every
// snapshot that can still be read, and must not race with Advance. It reports whether
// a later call may have more to do.
func (s *Shelf) Shed(regions []*Region, snapshots []*Snapshot) (more bool) {
	shown := map[*Region][]*version{}
	for _, snapshot := range snapshots {
		for _, p := range snapshot.parts {
			shown[p.region] = append(shown[p.region], p.version)
		}
	}
	pacer, mark, copied := s.host.newUpkeepPacer(), cell.FindTidemark(), 0
	for _, r := range regions {
		more = r.closeSpent() || more
		// The first test spares most regions the union of their bitmaps.
		wasteful := r.wastes(r.settled.count) && r.wastes(r.needed(shown[r]).count())
		if copied < shedRows && (wasteful || mark.Strands(r.codes.Load().Index)) {
			r.repack(r.needed(shown[r]), &pacer)
			mark, copied, more = cell.FindTidemark(), copied+r.coded(), true
		}
	}
	return more
}

// coded returns how many rows have codes.
func (r *Region) coded() int { return int(r.columns.rows) - r.shed }

func (r *Region) wastes(needed int) bool { return (r.coded()-needed)*shedShare > r.coded() }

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
	packed := r.codes.Load().Repack(func(row uint32) bool { pacer.step(); return needed.has(row) })
	r.spent = append(r.spent, r.codes.Swap(&codes{Index: packed}))
	r.shed = int(r.columns.rows) - needed.count()
	r.closeSpent()
}

// closeSpent frees the replaced indexes that no search has, and reports whether any remain.
func (r *Region) closeSpent() bool {
	r.spent = slices.DeleteFunc(r.spent, func(c *codes) bool {
		unused := c.pins.Load() == 0
		if unused {
			c.Close()
		}
		return unused
	})
	return len(r.spent) > 0
}
