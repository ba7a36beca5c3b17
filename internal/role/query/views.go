package query

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// grace is how long a view is served once it is known to be below Oldest, for
	// gateways that have yet to hear.
	grace = 3 * time.Second
	// maxViews bounds the bitmaps and replaced regions kept while Oldest is stuck.
	maxViews = 128
)

// servedView is a view, or as much of it as is loaded. A prepared one is served
// too: only a gateway that has seen it published knows to ask for its stamp.
type servedView struct {
	*sealed.Snapshot
	number  view.Number
	stamp   uint64
	pins    atomic.Int32 // reads under way
	expires time.Time    // zero until the view is below Oldest
	// keptUntil puts off the expiry, for a gateway's long read or iterator.
	keptUntil time.Time
}

func (v *servedView) unpin() { v.pins.Add(-1) }

// views is the views of a collection that reads may pin.
type views struct {
	mu      sync.RWMutex // guards the fields below, and each view's expires and keptUntil
	byStamp map[uint64]*servedView
	retired []*servedView // not to be pinned again, but perhaps still being read
}

// pin returns the view with that stamp, or nil. Its memory stays until unpin.
func (s *views) pin(stamp uint64) *servedView {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v := s.byStamp[stamp]
	if v != nil {
		v.pins.Add(1)
	}
	return v
}

// serves reports whether all of the regions can be read at a view.
func (s *views) serves(stamp uint64, regions []view.Region) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v := s.byStamp[stamp]
	return v != nil && !slices.ContainsFunc(regions, func(r view.Region) bool { return !v.Serves(r.ID) })
}

// has reports whether a view is being served, from just these regions, by rising ID.
func (s *views) has(stamp uint64, regions []*sealed.Region) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v := s.byStamp[stamp]
	return v != nil && slices.Equal(slices.Collect(v.Regions()), regions)
}

func (s *views) states(stamp uint64) []protocol.RegionState {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if v := s.byStamp[stamp]; v != nil {
		return v.States()
	}
	return nil
}

// install starts serving a view, in place of any less complete snapshot of it.
func (s *views) install(v *view.View, snapshot *sealed.Snapshot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.byStamp[v.Stamp]; old != nil {
		s.retire(old)
	}
	s.byStamp[v.Stamp] = &servedView{Snapshot: snapshot, number: v.Number, stamp: v.Stamp}
}

// extend gives a view that is about to expire its grace again. A compaction that
// lost its view between two pages would have to replay every delta instead.
func (s *views) extend(v *servedView, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !v.expires.IsZero() {
		v.expires = now.Add(grace)
	}
}

func (s *views) retire(v *servedView) {
	delete(s.byStamp, v.stamp)
	s.retired = append(s.retired, v)
}

// expire retires the views that no gateway should want now that published is, and
// reports whether some other will be due later.
func (s *views) expire(published *view.View, now time.Time) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.byStamp {
		if v.number < published.Oldest && v.expires.IsZero() {
			v.expires = now.Add(grace)
		}
		lost := v.number == published.Number && v.stamp != published.Stamp
		if lost || !v.expires.IsZero() && now.After(v.expires) && now.After(v.keptUntil) {
			s.retire(v)
		} else if !v.expires.IsZero() {
			more = true
		}
	}
	if excess := len(s.byStamp) - maxViews; excess > 0 {
		spare := slices.SortedFunc(maps.Values(s.byStamp), func(a, b *servedView) int { return cmp.Compare(a.number, b.number) })
		spare = slices.DeleteFunc(spare, func(v *servedView) bool {
			// The views that gateways keep have limits of their own, in limitKept.
			kept := !v.expires.IsZero() && now.Before(v.keptUntil)
			return kept || v.number == published.Oldest || v.number == published.Number
		})
		for _, v := range spare[:min(excess, len(spare))] {
			s.retire(v)
		}
	}
	return more
}

func (s *views) retireAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.byStamp {
		s.retire(v)
	}
}

// inUse returns the snapshots that some read may touch, now or later, and whether a
// retired one is still pinned.
func (s *views) inUse() (snapshots []*sealed.Snapshot, draining bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.retired = slices.DeleteFunc(s.retired, func(v *servedView) bool { return v.pins.Load() == 0 })
	for _, v := range slices.AppendSeq(slices.Clone(s.retired), maps.Values(s.byStamp)) {
		snapshots = append(snapshots, v.Snapshot)
	}
	return snapshots, len(s.retired) > 0
}
