package coordinator

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/horizon"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// auditSpans is how many of the audit log's longest files make up its retention. A record can outlive that by one such span.
const auditSpans = 64

// maintainAuditLog merges the audit log's files, and deletes those that are past its retention.
func (s *Server) maintainAuditLog(ctx context.Context) {
	log := audit.Log{Store: s.node.Store}
	clock := horizon.Clock{Store: log.ClockStore()}
	horizon.EveryStep(ctx, s.auditRetention, func(retention time.Duration) {
		if !s.node.State.Catalog().Allows(compat.Audited) {
			return
		}
		round, cancel := context.WithTimeout(blob.Gently(ctx), expiryTimeout)
		defer cancel()
		err := errors.Join(s.expireAuditLog(round, log, &clock), log.Merge(round, retention/auditSpans))
		if err != nil && ctx.Err() == nil {
			s.node.Log.Warn("cannot merge or expire the audit log", "error", err)
		}
	})
}

func (s *Server) auditRetention() time.Duration { return s.node.State.Catalog().AuditRetention() }

// expireAuditLog counts running time, as the horizon does, so that a wall clock which leaps ahead expires nothing.
func (s *Server) expireAuditLog(ctx context.Context, log audit.Log, clock *horizon.Clock) error {
	if err := s.node.State.Refresh(ctx); err != nil { // The retention may have been raised.
		return err
	}
	c, now := s.node.State.Catalog(), hlc.At(failpoint.Wall())
	unmarked := clock.Advance(ctx, horizon.Mark{Wall: now, Catalog: max(c.Version, 1)}, c.AuditRetention())
	expired, err := horizon.Expired(ctx, clock.Store, s.auditRetention, s.node.State.Refresh)
	if err != nil || expired.Catalog == 0 {
		return errors.Join(unmarked, err)
	}
	through := min(expired.Wall, now.Add(-s.auditRetention())) // The clock may have been wrong then instead.
	return errors.Join(unmarked, log.Expire(ctx, through, func(id uint64) bool { return c.Dropped(catalog.ID(id)) }))
}

// erasureProgress works out which deleted rows have left the store. That a view names no file with a row is not
// enough: the view spares every file that was born since the oldest job of its time began.
type erasureProgress struct {
	mu sync.Mutex // guards the fields below
	// The rows deleted up to pending are erased once the unnamed files born before view awaited are.
	awaited view.Number
	pending hlc.Timestamp
}

// collected takes a complete collection of garbage, and returns a time up to which deleted rows
// are erased, or 0. If the collection was idle, it left only the files that the kept view names.
func (p *erasureProgress) collected(kept *view.View, idle bool) (erased hlc.Timestamp) {
	through := kept.Floor // The logs have everything after it.
	if earliest := kept.EarliestChange(); earliest != 0 {
		through = min(through, earliest-1)
	}
	if idle || kept.Cutoff >= kept.Number {
		return through
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if kept.Cutoff >= p.awaited {
		erased, p.awaited, p.pending = p.pending, kept.Number, through
	}
	return erased
}

// recordErasure notes in the audit log what a collection of garbage has erased. If that fails, a later one tries again.
func (d *driver) recordErasure(ctx context.Context, done planner.Collect) {
	if !d.node.State.Catalog().Allows(compat.Audited) {
		return
	}
	v, err := d.views.Get(ctx, done.Keep)
	if err != nil {
		return
	}
	through := d.erasure.collected(v, done.Idle)
	if done.EarliestArchived != 0 {
		through = min(through, done.EarliestArchived-1)
	}
	if uint64(through) <= d.erasedThrough.Load() {
		return
	}
	if (audit.Log{Store: d.node.Store}).AddErasure(ctx, uint64(v.Collection), through, time.Now()) == nil {
		d.erasedThrough.Store(uint64(through))
	}
}
