package keydir

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// A sweep begins when there is a retired slot for every sweepShare in use. It
	// reads every entry, so each that is dropped costs about 30 ns.
	sweepShare = 8
	// bucketsPerStep take some 15 ms, which is all that a sweep delays a view by.
	bucketsPerStep = 1 << 13
)

// slots follows each slot round: in use, retired, doomed, and free again.
type slots struct {
	retired  []retiree // in order of since
	doomed   []slot    // being swept out of the table
	isDoomed *[maxSlots]bool
	swept    int // buckets
	free     []slot
}

// retiree is a slot that no edition needs, from one view on.
type retiree struct {
	slot  slot
	since view.Number
}

func (s *slots) retire(old slot, since view.Number) {
	s.retired = append(s.retired, retiree{old, since})
}

// takeSlot reports false if there is none, and the region must stay unread for now.
func (d *directory) takeSlot(t *track) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch free := d.slots.free; {
	case len(free) > 0:
		t.slot, d.slots.free = free[0], free[1:]
	case len(d.names) < maxSlots:
		t.slot, d.names = slot(len(d.names)), append(d.names, 0)
	default:
		return false
	}
	d.names[t.slot] = t.bookmark.Region
	return true
}

// sweep takes one step toward freeing the retired slots, and reports whether any
// more would be of use now.
func (d *directory) sweep() (more bool) {
	s := &d.slots
	if len(s.doomed) == 0 && !d.doom() {
		return false
	}
	for end := min(s.swept+bucketsPerStep, len(d.table.buckets)); s.swept < end; s.swept++ {
		d.change(func() { d.table.purge(s.swept, s.isDoomed) })
	}
	if s.swept < len(d.table.buckets) {
		return true
	}
	*s = slots{retired: s.retired, free: append(s.free, s.doomed...)}
	return false
}

// doom begins a sweep, if there are enough slots that no edition needs.
func (d *directory) doom() bool {
	s := &d.slots
	n := slices.IndexFunc(s.retired, func(r retiree) bool { return len(d.editions) > 0 && d.editions[0].number < r.since })
	if n < 0 {
		n = len(s.retired)
	}
	if n == 0 || n*sweepShare < len(d.tracks) {
		return false
	}
	s.isDoomed = new([maxSlots]bool)
	for _, r := range s.retired[:n] {
		s.doomed, s.isDoomed[r.slot] = append(s.doomed, r.slot), true
	}
	s.retired = s.retired[n:]
	return true
}
