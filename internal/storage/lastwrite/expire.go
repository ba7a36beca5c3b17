package lastwrite

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/horizon"
)

// Runs expire whole, and are never rewritten for it: a merge spans at most a quarter of the time for which its entries
// are kept. Before runs are deleted, an empty expired run is stored in their place, so that nobody takes them for lost.

const (
	// spansPerHorizon trades the space kept beyond the horizon, a quarter at most, against the runs that a lookup reads.
	spansPerHorizon = 4
	// expiryTimeout bounds a reading of the marks.
	expiryTimeout = time.Minute
)

// Expiry is a node's knowledge of which writes are older than the cluster's horizon. It
// is safe for concurrent use. With a nil Expiry, nothing expires.
type Expiry struct {
	Store   blob.Store
	Horizon func() time.Duration
	// RefreshHorizon brings Horizon up to date with the store.
	RefreshHorizon func(context.Context) error

	marks atomic.Pointer[expiryMarks]
}

// expiryMarks cover the writes that are older than the horizon, and those that are older than writtenLife.
type expiryMarks struct{ expired, thinned horizon.Mark }

// Run keeps e up to date until ctx ends.
func (e *Expiry) Run(ctx context.Context, log *slog.Logger) {
	refresh := func(time.Duration) {
		if _, err := e.refresh(ctx); err != nil && ctx.Err() == nil {
			log.Warn("cannot tell which writes are older than the horizon; the record of last writes grows until that works", "error", err)
		}
	}
	refresh(0)
	horizon.EveryStep(ctx, e.Horizon, refresh)
}

// refresh reads the marks, and returns the one that covers what has expired.
func (e *Expiry) refresh(ctx context.Context) (horizon.Mark, error) {
	if e == nil {
		return horizon.Mark{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, expiryTimeout)
	defer cancel()
	expired, err := horizon.Expired(ctx, e.Store, e.Horizon, e.RefreshHorizon)
	if err != nil {
		return horizon.Mark{}, err
	}
	thinned, err := horizon.OlderThan(ctx, e.Store, writtenLife)
	if err != nil {
		return horizon.Mark{}, err
	}
	e.marks.Store(&expiryMarks{expired, thinned})
	return expired, nil
}

// through returns up to when a collection's writes have expired, and up to when its written keys may be thinned.
func (e *Expiry) through(id catalog.ID) (expired, thinned hlc.Timestamp) {
	if e == nil {
		return 0, 0
	}
	marks := e.marks.Load()
	if marks == nil {
		return 0, 0
	}
	return marks.expired.Through(id), marks.thinned.Through(id)
}

func (e *Expiry) horizon() time.Duration {
	if e == nil {
		return catalog.DefaultHorizon
	}
	return e.Horizon()
}

// retention is what a tree has to keep.
type retention struct {
	expired, thinned hlc.Timestamp // see Expiry.through
	// These are the most log time that one merged run, and one thinned run, may cover.
	span, thinnedSpan time.Duration
}

func (r *Record) retentionOf(t *tree) retention {
	expired, thinned := r.shard.Expiry.through(r.shard.ID.Collection)
	span := r.shard.Expiry.horizon() / spansPerHorizon
	if t == r.lasting {
		return retention{expired: expired, span: span}
	}
	return retention{expired, thinned, min(span, writtenLife/spansPerHorizon), span}
}

// expiredThrough returns the time up to which the shard's writes are known to have expired.
func (r *Record) expiredThrough() hlc.Timestamp {
	expired, _ := r.shard.Expiry.through(r.shard.ID.Collection)
	if c, _ := r.written.storedSoFar(); len(c.runs) > 0 && c.runs[0].expired() { // The horizon may have been raised since.
		return max(expired, c.runs[0].through)
	}
	return expired
}

// expiredRun returns the run that stands for every write up to a time, and for all that was inherited.
func expiredRun(through hlc.Timestamp) *run {
	r := newRun(0, through, nil)
	r.nonce = expiredNonce
	return r
}

// hasExpired reports whether one of the runs has only writes up to a time.
func (c coverage) hasExpired(through hlc.Timestamp) bool {
	return through != 0 && slices.ContainsFunc(c.runs, func(r *run) bool { return !r.expired() && r.through <= through })
}

// expire stores an expired run if that would replace any of the tree's, and reports whether it has.
func (t *tree) expire(ctx context.Context, through hlc.Timestamp) (bool, error) {
	if c, _ := t.storedSoFar(); !c.hasExpired(through) {
		return false, nil
	}
	err := t.folder.put(blob.UsingReserve(ctx), expiredRun(through))
	return err == nil, err
}

// after returns a cursor over the entries that are later than a time. A version is as old as the entry before it.
func (next cursor) after(t hlc.Timestamp) cursor {
	kept := false
	return func() (entry, error) {
		for {
			e, err := next()
			if !isVersion(e.time) {
				kept = e.time > t
			}
			if err != nil || kept {
				return e, err
			}
		}
	}
}

// PruneDropped deletes the records of the collections that had been dropped by the time of a mark.
func PruneDropped(ctx context.Context, store blob.Store, expired horizon.Mark) error {
	objects, err := store.List(ctx, root)
	if err != nil {
		return err
	}
	return blob.DeleteAll(ctx, store, slices.DeleteFunc(objects, func(object blob.Object) bool {
		_, inName, _ := strings.Cut(strings.TrimPrefix(object.Name, root), "/")
		var id catalog.ID
		_, err := fmt.Sscanf(inName, shardFolderFormat, &id, new(int), new(int))
		return err != nil || expired.Through(id) != hlc.Max
	}))
}
