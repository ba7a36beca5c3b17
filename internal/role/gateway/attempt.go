package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file keeps a write from applying under any definition but the one that decoded it. The write carries that
// definition's epoch, a leader refuses an older one, and the caller then decodes it again.
// See journal/cluster/writes-carry-their-epoch.md.

// ErrDecodeAgain is matched by the error of a write that would mean something else under its collection's
// present definition. The error is a failure.Unknown if some shards had applied their parts by then.
var ErrDecodeAgain = errors.New("the collection's definition changed during the call")

// DecodeAgainError returns that error.
func DecodeAgainError(partly bool) error {
	if partly {
		return failure.Unknown.Errorf("%w, and some of the write may have applied", ErrDecodeAgain)
	}
	return failure.Unavailable.Errorf("%w; retry", ErrDecodeAgain)
}

// resendWindow is how long a write that some shards have applied may be sent again. It is well
// within the time for which those remember its name.
const resendWindow = 2 * time.Second

// attempt is one decoding of a call, whose writes are made one at a time.
type attempt struct {
	name string
	def  *catalog.Collection
	// stored says that the writes are in their stored form, which no change of definition affects.
	stored bool
	// last is the call's latest write that must not apply twice, and unfinished is one that only some shards may have applied.
	last, unfinished *writeIdentity
}

// writeIdentity is what the shards recognise a write by.
type writeIdentity struct {
	id, name [16]byte
	sent     time.Time
}

type attemptKey struct{}

// Decoded marks a context's writes as decoded under def. They fail with ErrDecodeAgain once that would matter. The caller
// then passes the returned context here with the new definition, so that no shard applies its part twice.
//
// Unless name is empty, the writes are a client's, sent to that name. They apply only while their collection has it, and otherwise
// fail with ErrNameMoved. They are checked against the name's earlier holders, and their takedowns go to the collection's successor too.
func Decoded(ctx context.Context, name string, def *catalog.Collection) context.Context {
	next := &attempt{name: name, def: def}
	if earlier := attemptOf(ctx); earlier.def != nil && earlier.def.ID == def.ID {
		next.unfinished = earlier.unfinished
	}
	return context.WithValue(ctx, attemptKey{}, next)
}

func attemptOf(ctx context.Context) *attempt {
	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
		return a
	}
	return &attempt{}
}

// identify names a call's rows, which must not apply twice. If they are the rest of an unfinished write, they get that one's identity.
func (a *attempt) identify(retry *shardclient.Retry) error {
	if a.unfinished == nil {
		nameWrite(retry)
		a.last = &writeIdentity{retry.ID, retry.Name, time.Now()}
		return nil
	}
	if time.Since(a.unfinished.sent) > resendWindow {
		return shardclient.PartlyApplied(shardclient.ErrRedefined)
	}
	retry.ID, retry.Name, a.last = a.unfinished.id, a.unfinished.name, a.unfinished
	return nil
}

// interrupt ends the attempt, so that its call is decoded again.
func (a *attempt) interrupt(partly bool) error {
	if partly && a.last != nil {
		a.unfinished = a.last
	}
	return DecodeAgainError(partly)
}

func nameWrite(retry *shardclient.Retry) {
	if retry.Name == [16]byte{} {
		rand.Read(retry.Name[:])
	}
}

// send writes to the logs, under the newest definition that would decode the write as its own did.
func (g *Gateway) send(ctx context.Context, c *serving.Collection, w shardclient.Write) (hlc.Timestamp, []schema.Key, error) {
	a := attemptOf(ctx)
	if hasKeys(&w) && (a.def == nil || a.def.ID != c.Def().ID) {
		return 0, nil, failure.Internal.Errorf("a write to collection %q does not say which definition decoded it", c.Def().Name)
	}
	nameWrite(&w.Retry)
	began, partly := time.Now(), false
	for {
		def := g.newestDefinition(c)
		if a.name != "" && !def.HasName(a.name) {
			return 0, nil, errNameMoved(partly)
		}
		if hasKeys(&w) && !a.stored && !def.Dropping() && !def.DecodesLike(a.def) {
			if !partly || hasRows(&w) {
				return 0, nil, a.interrupt(partly)
			}
			// Some shard took these keys before the change, so the rest go with them. Only the filter is out of date.
			w.Condition.OrMatches = nil
		}
		if hasGainedName(def, a.def, &w) {
			return 0, nil, a.interrupt(partly)
		}
		if err := g.refuseRowsIfImporting(ctx, def, w.Parts); err != nil && partly {
			return 0, nil, shardclient.PartlyApplied(err)
		} else if err != nil {
			return 0, nil, err
		}
		if !partly && isPaused(def, &w) {
			if err := g.awaitResume(ctx, def); err != nil {
				return 0, nil, err
			}
			continue
		}
		if !partly {
			began = time.Now()
		}
		at, skipped, err := g.sendByName(ctx, c, def, w)
		partly = partly || errors.Is(err, failure.Unknown)
		if errors.Is(err, shardclient.ErrRedefined) && g.refreshPast(ctx, c, def) == nil && (!partly || time.Since(began) < resendWindow) {
			continue
		}
		if err != nil && partly && !errors.Is(err, failure.Unknown) {
			err = shardclient.PartlyApplied(err)
		}
		return at, skipped, err
	}
}

// refreshPast waits for a later definition than def. Every write to a busy collection
// gets here at the same moment, so they share the node's reader of the catalog.
func (g *Gateway) refreshPast(ctx context.Context, c *serving.Collection, def *catalog.Collection) (err error) {
	ctx, cancel := context.WithTimeout(ctx, serving.RefreshTimeout)
	defer cancel()
	g.State.Poll()
	for err == nil && g.newestDefinition(c).Epoch <= def.Epoch {
		err = wait.Sleep(ctx, catalogPause)
	}
	return err
}

func hasRows(w *shardclient.Write) bool {
	return w.Edits != nil || slices.ContainsFunc(w.Parts, func(part schema.Write) bool { return part.Rows.Len() > 0 })
}

// hasKeys is false for a write that only waits for the gateways, and so has nothing that was decoded.
func hasKeys(w *shardclient.Write) bool {
	return w.Edits != nil || w.Bans != nil || slices.ContainsFunc(w.Parts, func(part schema.Write) bool { return part.Rows.Len()+len(part.Deletes) > 0 })
}

// newestDefinition is never older than the one that a caller has looked up by name, as c's own can be for a moment.
func (g *Gateway) newestDefinition(c *serving.Collection) *catalog.Collection {
	def := c.Def()
	if newest := g.State.Catalog().Get(def.ID); newest != nil {
		return newest
	}
	return def
}
