package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
)

// A view that a gateway keeps for a long read or an iterator costs a bitmap for each region,
// and holds on to the regions that have since been compacted or moved away. Both are bounded,
// and the oldest views are dropped first. A read of a dropped view is refused.
const (
	// maxKeptViews is half of maxViews, which leaves the rest for ordinary reads.
	maxKeptViews = 64
	// Replaced regions may take 1/keptShare of the memory of the current ones, or minKeptBytes
	// if that is more. Their files on the local disk are in proportion.
	keptShare    = 2
	minKeptBytes = 256 << 20
)

// keepViews handles protocol.KindKeepViews.
func (s *Server) keepViews(request transport.Request) {
	var m protocol.KeepViews
	if json.Unmarshal(request.Body, &m) != nil {
		return
	}
	f := s.follower(m.Collection)
	if f != nil {
		f.views.keep(m.Stamps, time.Now().Add(protocol.ViewLease))
		f.wake.Raise() // to hold their files
	}
}

// keep stops views from expiring before a certain time.
func (s *views) keep(stamps []uint64, until time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, stamp := range stamps {
		if v := s.byStamp[stamp]; v != nil {
			v.keptUntil = until
		}
	}
}

// limitKept goes through the views that would have expired if no gateway kept them, newest first,
// and retires those beyond maxKeptViews or a budget of bytes. The function cost returns the bytes
// that a view adds to those before it. It returns how many such views remain, and how many it retired.
func (s *views) limitKept(now time.Time, budget int64, cost func(*sealed.Snapshot) int64) (kept, evicted int) {
	var overdue []*servedView
	s.mu.RLock()
	for _, v := range s.byStamp {
		if !v.expires.IsZero() && now.After(v.expires) {
			overdue = append(overdue, v)
		}
	}
	s.mu.RUnlock()
	slices.SortFunc(overdue, func(a, b *servedView) int { return cmp.Compare(b.number, a.number) })
	for ; kept < min(len(overdue), maxKeptViews); kept++ {
		budget -= cost(overdue[kept].Snapshot)
		if budget < 0 {
			break
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range overdue[kept:] {
		s.retire(v)
	}
	return kept, len(overdue) - kept
}

// limitKeptViews holds the kept views to their limits.
func (f *follower) limitKeptViews(p plan, now time.Time) {
	var current int64
	for _, r := range p.regions {
		current += r.Bytes()
	}
	uncounted := make(map[*sealed.Region]bool, len(f.discarded))
	for _, r := range f.discarded {
		uncounted[r] = true
	}
	kept, evicted := f.views.limitKept(now, max(minKeptBytes, current/keptShare), func(s *sealed.Snapshot) (bytes int64) {
		for r := range s.Regions() {
			if uncounted[r] {
				bytes += r.Bytes()
				delete(uncounted, r)
			}
		}
		return bytes
	})
	f.metrics.keptViews.WithLabelValues(f.name).Set(float64(kept))
	if evicted > 0 {
		f.metrics.evictedViews.Add(float64(evicted))
		f.log.Warn("dropped old views that long reads or iterators were using, to bound memory", "views", evicted)
	}
}
