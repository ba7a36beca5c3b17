package milvus

import (
	"context"
	"errors"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// A handler's error is about one attempt, and the reply is about the whole call. Handlers only note what they learn of other
// attempts, in their progress. Every error of a change, over gRPC or REST, then passes through settle.
//
// Invariant: a call is "refused" only if no attempt at it can have applied, or if the request itself is wrong.

// settle returns the error to report for a call whose attempt ended with err. It must not block.
func (c *call) settle(err error) error {
	if code := failure.CodeOf(err); !c.Op.Changes || code == failure.Unknown || code == failure.Internal {
		return err
	}
	p := c.write
	if p == nil { // It was turned away before it was dated.
		if dependsOnTiming(err) && sdkretry.MayBeRetry(c) {
			return inDoubt(err)
		}
		return err
	}
	shownNew := p.challenge.New && !p.challenge.Shared && sdkretry.Of(c) != sdkretry.Node // Node's challenge shows only that its caller is waiting.
	if p.challenge.Partial || p.onRecord || p.mayBeRetry && !shownNew && dependsOnTiming(err) {
		return inDoubt(err)
	}
	return err
}

// untimely marks a refusal that an earlier attempt may have escaped, though its code does not show that.
type untimely struct{ error }

func (e untimely) Unwrap() error { return e.error }

// dependsOnTiming reports whether a refusal leaves it possible that another attempt at the same call applied.
func dependsOnTiming(err error) bool {
	_, marked := errors.AsType[untimely](err)
	code := failure.CodeOf(err)
	return marked || code == failure.Overloaded || code == failure.Unavailable || code == failure.NotServed || errors.Is(err, shardclient.ErrSuperseded)
}

// sparesOtherRows reports whether a write of so many rows met a ban, and has rows that an earlier attempt would have left stored.
func sparesOtherRows(err error, rows int) bool {
	banned, ok := errors.AsType[*shardclient.BannedError](err)
	return ok && len(banned.Keys) < rows
}

// askAfterBan finds out whether a guarded write that has met a ban may have applied before it. Retry is the guard with which it failed.
func (c *writeCall) askAfterBan(ctx context.Context, in *collection, rows int, retry shardclient.Retry, err error) {
	if sparesOtherRows(err, rows) && !errors.Is(err, failure.Unknown) && (!retry.ResentSince.IsZero() || retry.Unique) {
		c.onRecord = c.server.resolved(in).MayHaveApplied(ctx, retry.Fingerprint)
	}
}

// inDoubt turns a refusal of one attempt into an unknown outcome of its call. It keeps any keys, and any code after which an SDK goes on.
func inDoubt(err error) error {
	if changed, ok := errors.AsType[*changedError](err); ok {
		changed.resent = true
		return changed
	}
	if banned, ok := errors.AsType[*shardclient.BannedError](err); ok {
		return failure.Unknown.Errorf("%s: %w", resentText, banned)
	}
	if failure.CodeOf(err) == failure.Overloaded {
		return coded{errResent(err.Error()), milvusCodes[failure.Overloaded]}
	}
	if special, _ := errors.AsType[coded](err); special.milvusCode == schemaMismatch {
		return coded{errResent(err.Error()), schemaMismatch}
	}
	return errResent(err.Error())
}

const resentText = "an earlier attempt at this call may have been applied, and this one was stopped"

// errResent reports an attempt that was stopped as a retry. It is no refusal, since another may have applied.
func errResent(reason string) error {
	return failure.Unknown.Errorf("%s: %s", resentText, reason)
}
