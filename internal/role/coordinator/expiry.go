package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/horizon"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// expiryTimeout bounds one round, which lists both records.
const expiryTimeout = time.Hour

// deadNodeLife is how long a dead node that holds nothing stays in the list of members, unless the horizon is shorter.
const deadNodeLife = 24 * time.Hour

// expireRecords keeps the clock by which records age, and deletes those that are older
// than the horizon. A live shard's record of last writes is left to its replicas.
func (s *Server) expireRecords(ctx context.Context) {
	clock := horizon.Clock{Store: s.node.Store}
	horizon.EveryStep(ctx, s.horizon, func(keep time.Duration) {
		round, cancel := context.WithTimeout(ctx, expiryTimeout)
		defer cancel()
		if err := s.expireOnce(round, &clock); err != nil && ctx.Err() == nil {
			s.node.Log.Warn("cannot expire the records that are older than the horizon", "horizon", keep, "error", err)
		}
	})
}

func (s *Server) horizon() time.Duration { return s.node.State.Catalog().Horizon() }

func (s *Server) expireOnce(ctx context.Context, clock *horizon.Clock) error {
	if err := s.node.State.Refresh(ctx); err != nil { // The horizon may have been raised.
		return err
	}
	c := s.node.State.Catalog()
	s.node.Meta.ForgetDead(min(c.Horizon(), deadNodeLife), func(m meta.Member) bool { return isStillNamed(m, c) })
	mark := horizon.Mark{Wall: hlc.At(failpoint.Wall()), Catalog: c.Version, Frontiers: s.frontiers(c)}
	unmarked := clock.Advance(ctx, mark, c.Horizon()) // What is already old can go without a new mark.
	expired, err := horizon.Expired(ctx, s.node.Store, s.horizon, s.node.State.Refresh)
	if err != nil || expired.Catalog == 0 {
		return errors.Join(unmarked, err)
	}
	through := func(collection uint64) hlc.Timestamp { return expired.Through(catalog.ID(collection)) }
	past := catalog.Past{Version: expired.Catalog, Time: expired.Wall, Had: func(id catalog.ID) bool { return expired.Through(id) != hlc.Max }}
	return errors.Join(unmarked, takedown.Prune(ctx, s.node.Store, through), lastwrite.PruneDropped(ctx, s.node.Store, expired),
		catalog.NewLedger(s.node.Store).Expire(ctx, past))
}

// isStillNamed reports whether a node is one of etcd's members, or has a place in the catalog.
func isStillNamed(m meta.Member, c *catalog.Catalog) bool {
	for _, def := range c.Collections {
		for _, shard := range def.Shards {
			if slices.Contains(shard.Members, m.Addr) {
				return true
			}
		}
	}
	return m.Has(meta.MetaRole) || slices.Contains(c.Drained, m.Addr) || slices.Contains(c.FailedDisks, m.Addr)
}
