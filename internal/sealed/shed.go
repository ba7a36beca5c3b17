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
	pins atomic.Int32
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

// Shed frees the codes of rows that no view shows or ever will, where they are many.
// It must be given every snapshot that can still be read, and must not race with
// Advance. It reports whether it has left work for a later call.
func (s *Shelf) Shed(regions []*Region, snapshots []*Snapshot) (more bool) {
	shown := map[*Region][]*version{}
	for _, snapshot := range snapshots {
		for _, p := range snapshot.parts {
			shown[p.region] = append(shown[p.region], p.version)
		}
	}
	pacer, copied := s.host.newPacer(), 0
	for _, r := range regions {
		if needed, worthwhile := r.needed(shown[r]); worthwhile && copied < shedRows {
			r.repack(needed, &pacer)
			copied += r.coded()
		} else if worthwhile {
			more = true
		}
		more = r.closeSpent() || more
	}
	return more
}

// coded returns how many rows have codes.
func (r *Region) coded() int { return int(r.columns.rows) - r.shed }

// needed returns the rows that are live in one of the versions or of the region's
// own, from which all later ones will descend, if enough others have codes.
func (r *Region) needed(versions []*version) (rows bitmap, worthwhile bool) {
	manyBeyond := func(live int) bool { return (r.coded()-live)*shedShare > r.coded() }
	if !manyBeyond(r.settled.count) {
		return nil, false
	}
	rows = r.settled.live.copyFor(r.columns.rows)
	for _, v := range slices.Concat(versions, r.tentative) {
		rows.include(v.live)
	}
	return rows, manyBeyond(rows.count())
}

func (r *Region) repack(needed bitmap, pacer *pacer) {
	packed := r.codes.Load().Repack(func(row uint32) bool { pacer.step(); return needed.has(row) })
	r.spent = append(r.spent, r.codes.Swap(&codes{Index: packed}))
	r.shed = int(r.columns.rows) - needed.count()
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
