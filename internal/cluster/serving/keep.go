package serving

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A query node stops serving a view three seconds after it is replaced. A read that takes
// longer may have to ask again, or turn to another replica, so the gateway has the nodes keep
// the views that are still being read, and those that iterators have pinned.
const (
	// longReadAfter is how long after its view was replaced a read counts as long. Ordinary
	// reads have ended by then, and so cause no messages.
	longReadAfter = time.Second
	// keepCheckEvery is the pause between looks for such reads, and keepRenewEvery between renewals.
	keepCheckEvery = 250 * time.Millisecond
	keepRenewEvery = protocol.ViewLease / 5
	// A long read holds its view for at most maxLongRead after the view was replaced. It also
	// stops the mirrors being trimmed, and long reads may hold maxLongReadBytes of them in all.
	maxLongRead      = 5 * time.Minute
	maxLongReadBytes = 1 << 30
)

func errViewLost(took time.Duration, why error) error {
	return failure.Unavailable.Errorf("the read lost its snapshot after %v (%v). A read keeps its snapshot for up to %v, and for "+
		"less if memory is short or nodes restart; retry, or ask for less", took.Round(time.Second), why, maxLongRead)
}

// replacedFor returns for how long a newer view has been held, or 0 if none is.
func (v *heldView) replacedFor() time.Duration {
	replaced := v.replaced.Load()
	if replaced == 0 {
		return 0
	}
	return time.Duration(wait.Elapsed() - replaced)
}

// limitLongReads drops views from the end of held, though reads are using them, while those reads
// are past their limits. Only views below oldest are dropped. It returns the views that are left,
// and how many bytes the mirrors hold just for long reads.
func limitLongReads(held []*heldView, oldest view.Number, mirrors []*growing.Segment, budget int) (left []*heldView, bytes int) {
	first := slices.IndexFunc(held, func(v *heldView) bool { return v.Number < oldest && v.replacedFor() > longReadAfter })
	if first < 0 {
		return held, 0
	}
	for i := first; i < len(held); i++ {
		more := bytesBetween(mirrors, held[i].Frontier, held[i-1].Frontier)
		if bytes+more > budget || held[i].replacedFor() > maxLongRead {
			return held[:i], bytes
		}
		bytes += more
	}
	return held, bytes
}

// bytesBetween returns the size of the writes in (after, through] that the mirrors hold.
func bytesBetween(mirrors []*growing.Segment, after, through hlc.Timestamp) (bytes int) {
	for _, mirror := range mirrors {
		floor, newest := mirror.Bounds()
		changes, _ := mirror.Changes(max(after, floor), min(through, newest))
		for _, c := range changes {
			bytes += c.Size()
		}
	}
	return bytes
}

// keepViews expires pins, and renews the leases on old views, until ctx ends.
func (h *Host) keepViews(ctx context.Context) {
	ticker := time.NewTicker(keepCheckEvery)
	defer ticker.Stop()
	var leased map[uint64]time.Time // when each view's lease was last renewed, by stamp
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now, next := time.Now(), map[uint64]time.Time{}
		for c, views := range h.viewsToKeep(now) {
			due := slices.ContainsFunc(views, func(v *view.View) bool { return now.Sub(leased[v.Stamp]) >= keepRenewEvery })
			if due {
				c.leaseViews(views)
			}
			for _, v := range views {
				next[v.Stamp] = leased[v.Stamp]
				if due {
					next[v.Stamp] = now
				}
			}
		}
		leased = next
		for _, c := range h.pins.collections() {
			c.logs.Wake() // An idle replica skips writes, and a pin that may have missed a delete is dropped.
		}
	}
}

// viewsToKeep expires pins, and returns the views that the remaining pins and the long reads
// use, and those of a collection that is stuck.
func (h *Host) viewsToKeep(now time.Time) map[*Collection][]*view.View {
	open, views := *h.open.Load(), map[*Collection][]*view.View{}
	announced := h.State.Announced()
	for id, c := range open {
		held := c.views()
		if len(held) == 0 {
			continue
		}
		newest := held[0]
		stuck := newest.lease.wanted(newest.Number, announced(id), now) && !newest.givenUp.Load()
		if stuck {
			newest.outdated.Store(true)
		}
		if newest.lease.ended(now) {
			newest.givenUp.Store(true)
		}
		for _, v := range held {
			if stuck || v.replacedFor() > longReadAfter && v.Readers.Load() > 0 {
				views[c] = append(views[c], v.View)
			}
		}
	}
	h.pins.mu.Lock()
	defer h.pins.mu.Unlock()
	h.pins.pins = slices.DeleteFunc(h.pins.pins, func(p *pin) bool { return open[p.view.Collection] != p.collection })
	evicted, bytes := h.pins.expire(now)
	h.metrics.evictedViews.Add(float64(evicted))
	h.metrics.pins.Set(float64(len(h.pins.pins)))
	h.metrics.pinnedBytes.Set(float64(bytes))
	for _, p := range h.pins.pins {
		views[p.collection] = append(views[p.collection], p.view.View)
	}
	return views
}

// leaseViews sends one message to each node that owns a region in any of the views.
func (c *Collection) leaseViews(views []*view.View) {
	m := protocol.KeepViews{Collection: c.def.Load().ID}
	var owners []transport.Addr
	for _, v := range views {
		m.Stamps, owners = append(m.Stamps, v.Stamp), append(owners, v.Owners()...)
	}
	slices.Sort(owners)
	c.host.tell(slices.Compact(owners), protocol.KindKeepViews, m)
}
