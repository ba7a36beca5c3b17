package query

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A read of a kept view may need vectors that are only in that view's files, which the coordinator
// would delete a few seconds after the view was replaced. So the node writes a hold for them.
const (
	holdTerm = 30 * time.Second
	// holdRenewal leaves time for two more attempts if one fails.
	holdRenewal = 8 * time.Second
)

// fileHold is the last hold that a follower tried to write.
type fileHold struct {
	from    view.Number
	written time.Time
}

// oldestKept returns the oldest view that a gateway has leased, or 0.
func (s *views) oldestKept(now time.Time) (oldest view.Number) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, v := range s.byStamp {
		if now.Before(v.keptUntil) && (oldest == 0 || v.number < oldest) && v.NeedsStore() {
			oldest = v.number
		}
	}
	return oldest
}

// holdFiles keeps the files of the leased views in the store.
func (f *follower) holdFiles(ctx context.Context, now time.Time) {
	oldest := f.views.oldestKept(now)
	if oldest == 0 || oldest >= f.hold.from && now.Sub(f.hold.written) < holdRenewal {
		return
	}
	f.hold = fileHold{oldest, now}
	f.chores.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, holdRenewal)
		defer cancel()
		hold := view.WithTerm(view.HoldFileFrom(f.id, oldest, now.Add(holdTerm), rand.Uint64()), holdTerm)
		if err := f.node.Store.Put(ctx, hold, nil); err != nil {
			f.log.Warn("cannot hold the files of an old view that is still being read", "view", oldest, "error", err)
		}
	})
}

// notePublished tells the views that were prepared which files the published one names.
func (s *views) notePublished(published *view.View) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, v := range s.byStamp {
		if v.number <= published.Number {
			v.NotePublished(published)
		}
	}
}
