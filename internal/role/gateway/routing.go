package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file is what a client's write does about names that move.

type (
	resumedKey struct{}
	rehashKey  struct{}
)

// Resumed marks a context's writes as the rest of an attempt that ErrNameMoved cut short. What that
// attempt did in the name's last holder must not be taken for the work of an earlier one.
func Resumed(ctx context.Context) context.Context { return context.WithValue(ctx, resumedKey{}, true) }

// Rehash gives retry the ID and the fingerprint that its call would have had in another collection.
type Rehash func(other *catalog.Collection, retry *shardclient.Retry)

// Rehashing has a context's writes use rehash when they are checked against their name's earlier holders.
func Rehashing(ctx context.Context, rehash Rehash) context.Context {
	return context.WithValue(ctx, rehashKey{}, rehash)
}

// ErrNameMoved is matched by the error of a write whose collection has lost the name that it was
// sent to. The error is a failure.Unknown if some shards had applied their parts by then.
var ErrNameMoved = errors.New("the name has passed from its collection during the call")

func errNameMoved(partly bool) error {
	if partly {
		return failure.Unknown.Errorf("%w, and some of the write may have applied there", ErrNameMoved)
	}
	return failure.Unavailable.Errorf("%w; retry", ErrNameMoved)
}

// sendByName is sendUnder, with all that Decoded promises of a name.
func (g *Gateway) sendByName(ctx context.Context, c *serving.Collection, def *catalog.Collection, w shardclient.Write) (at hlc.Timestamp, skipped []schema.Key, err error) {
	name := attemptOf(ctx).name
	if name == "" {
		return sendUnder(ctx, c, def, w)
	}
	if err := g.checkEarlierHolders(ctx, def, name, &w); err != nil {
		return 0, nil, err
	}
	if err := g.checkLateCopies(ctx, def, name, &w); err != nil {
		return 0, nil, err
	}
	g.noteSuccessorTime(ctx, def, &w)
	if len(def.Naming.Takers) == 0 {
		return g.sendAndForward(ctx, c, def, w)
	}
	guarded := guardedWriteOf(&w)
	at, skipped, err = g.sendAndForward(ctx, c, def, w)
	return at, skipped, g.guardTakers(ctx, def, guarded, skipped, err)
}

// keysOf returns the keys that a write inserts, and those that it deletes.
func keysOf(w *shardclient.Write) (inserted, deleted []schema.Key) {
	for _, part := range w.Parts {
		inserted, deleted = append(inserted, part.Rows.Keys...), append(deleted, part.Deletes...)
	}
	return inserted, deleted
}

const (
	// clockMargin allows for the difference between two gateways' wall clocks.
	clockMargin = time.Minute
	// maxHoldersAsked bounds the earlier holders of its name that one write consults.
	maxHoldersAsked = 4
)

// checkEarlierHolders stops an attempt whose call may have begun while its name was another collection's, and which that
// collection would stop. The present holder has no record of what happened to the keys there, or of the call itself.
func (g *Gateway) checkEarlierHolders(ctx context.Context, def *catalog.Collection, name string, w *shardclient.Write) error {
	current := g.State.Catalog()
	seen := []catalog.ID{def.ID}
	for _, move := range slices.Backward(current.MovesOf(name)) {
		if w.Condition.FromClient && w.Condition.UnchangedSince <= move.At && move.From != def.ID {
			w.Condition.UnchangedSince = 1 // It is the other collection's snapshot, so no key meets it.
		}
		if slices.Contains(seen, move.From) || failpoint.Wall().Sub(move.At.Time()) > current.Horizon() {
			continue
		}
		seen = append(seen, move.From)
		datedBefore := g.isDatedBefore(&w.Retry, move)
		undated := w.Retry.RepeatsOnly || w.Retry.AnyAge && w.Retry.GapsSince == 0
		if !datedBefore && !undated {
			continue
		}
		err := error(failure.Unavailable)
		if len(seen) <= 1+maxHoldersAsked {
			err = g.askEarlierHolder(ctx, move.From, w, datedBefore)
		}
		if errors.Is(err, shardclient.ErrCopied) {
			return err
		}
		if errors.Is(err, shardclient.ErrSuperseded) || err != nil && datedBefore {
			return failure.Invalid.Errorf("%w: %q named another collection when this call may first have been sent; "+
				"if the write is still wanted, make a new call", shardclient.ErrSuperseded, name)
		}
	}
	return nil
}

// isDatedBefore reports whether anything that is known of a call's age reaches back to a move.
func (g *Gateway) isDatedBefore(retry *shardclient.Retry, move catalog.Move) bool {
	times := []time.Time{retry.Earliest, retry.ResentSince}
	if retry.Sent != 0 {
		times = append(times, retry.Sent.Time())
	}
	if retry.GapsSince != 0 {
		times = append(times, retry.GapsSince.Time())
	}
	return slices.ContainsFunc(times, func(t time.Time) bool {
		return !t.IsZero() && t.Before(move.At.Time().Add(clockMargin)) && move.Version >= g.FirstVersionAfter(t)
	})
}

// askEarlierHolder makes a dry run of w in another collection. If anyRepeat is set,
// it is enough that the call has applied there, since its keys may have changed here.
func (g *Gateway) askEarlierHolder(ctx context.Context, id catalog.ID, w *shardclient.Write, anyRepeat bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if id == 0 || g.State.Catalog().Closed(id) {
		return ErrDropped
	}
	c, err := g.Writable(ctx, id)
	if err != nil {
		return err
	}
	ask := shardclient.Write{Retry: w.Retry, BanMode: protocol.SkipBanned, Confirm: w.Retry.Unkeyed}
	ask.Retry.DryRun = true
	ask.Retry.Unique = w.Retry.Unique || anyRepeat && !w.Retry.ResentSince.IsZero() && !w.Retry.New
	if rehash, ok := ctx.Value(rehashKey{}).(Rehash); ok {
		rehash(g.newestDefinition(c), &ask.Retry)
	}
	if ctx.Value(resumedKey{}) != nil {
		ask.Retry.ID, ask.Retry.Name, ask.Retry.Expiry, ask.Retry.Fingerprint, ask.Retry.Unique = [16]byte{}, [16]byte{}, 0, 0, false
	}
	inserted, deleted := keysOf(w)
	if w.Retry.Unkeyed {
		inserted, deleted = nil, nil
	}
	ask.Parts = keysByShard(inserted, len(c.Def().Shards))
	for _, key := range deleted {
		part := &ask.Parts[key.Shard(len(ask.Parts))]
		part.Deletes = append(part.Deletes, key)
	}
	applied, _, err := c.Logs.Write(ctx, ask)
	if err == nil && applied != 0 {
		return shardclient.ErrSuperseded
	}
	return err
}
