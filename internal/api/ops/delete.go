package ops

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// DeleteOptions say what a delete does beyond deleting. The zero value is an ordinary delete.
type DeleteOptions struct {
	Ban            *ban.Order    // unless nil, the keys are also banned
	UnchangedSince hlc.Timestamp // unless zero, only the keys that are unchanged since then are deleted
}

// ConditionName is what clients call DeleteOptions.UnchangedSince.
const ConditionName = "if_unchanged_since"

// DeleteKeys deletes some keys. It waits for every gateway even if none of them is possible.
func (c Collection) DeleteKeys(ctx context.Context, keys []schema.Key, retry shardclient.Retry) (hlc.Timestamp, error) {
	keys = PossibleKeys(keys)
	return c.Gateway.Write(ctx, c.ID, gateway.Mutation{Deletes: keys, Confirm: len(keys) == 0, Retry: retry})
}

// maxAuditOnlyKeys bounds the AuditOnly keys of one write, since such writes are not staged.
const maxAuditOnlyKeys = 1 << 16

// ConfirmGone ends a delete that was stopped as a retry, if its rows are gone, so that there is nothing to repeat.
// Deleting the keys again would erase any row inserted since the read.
//
// A delete by filter records that it has ended, as ended says. One by keys must not, since its record
// would say that they were absent at a time after the read. Only the audit log gets its keys.
func (c Collection) ConfirmGone(ctx context.Context, which *filter.Expr, ended shardclient.Retry) (at hlc.Timestamp, gone bool) {
	if !c.NoneMatch(ctx, which) {
		return 0, false
	}
	confirm := gateway.Mutation{Confirm: true}
	keys, _, byKey := which.Keys()
	if byKey {
		keys = PossibleKeys(keys)
	} else {
		keys, confirm.Retry = nil, ended
	}
	for {
		n := gateway.ConditionalBatch(keys[:min(len(keys), maxAuditOnlyKeys)])
		confirm.AuditOnly, keys = keys[:n], keys[n:]
		at, err := c.Gateway.Write(ctx, c.ID, confirm)
		if err != nil || len(keys) == 0 {
			return at, err == nil
		}
	}
}

// ConfirmBanned is ConfirmGone for a ban of the keys that a filter lists.
func (c Collection) ConfirmBanned(ctx context.Context, which *filter.Expr) (at hlc.Timestamp, banned bool) {
	keys, _, _ := which.Keys()
	keys = PossibleKeys(keys)
	if n, _ := c.countBans(ctx, keys); n < len(keys) || !c.NoneMatch(ctx, which) {
		return 0, false
	}
	at, err := c.Gateway.Write(ctx, c.ID, gateway.Mutation{Confirm: true})
	return at, err == nil
}

// bansTimeout bounds a takedown's wait for the bans in the object store.
const bansTimeout = time.Second

// BanUnlessLifted adds to a guard what the shards' own leaves out: a call that may have applied before must not undo a lift.
func (c Collection) BanUnlessLifted(ctx context.Context, keys []schema.Key, order *ban.Order, retry shardclient.Retry) (hlc.Timestamp, error) {
	if !retry.ResentSince.IsZero() {
		first := retry
		first.Unique = true // So only a repeat waits for the bans to be read.
		if at, err := c.Gateway.BanGuarded(ctx, c.ID, keys, order, first); !errors.Is(err, shardclient.ErrSuperseded) {
			return at, err
		}
		if _, lifted := c.countBans(ctx, keys); lifted > 0 {
			return 0, failure.Invalid.Errorf("%w: an identical delete has applied, and the ban of one of its keys has been lifted", shardclient.ErrSuperseded)
		}
	}
	return c.Gateway.BanGuarded(ctx, c.ID, keys, order, retry)
}

// countBans returns how many of some keys are banned, and how many no longer are.
// Both are zero if the bans cannot be read promptly, so that no takedown depends on the object store.
func (c Collection) countBans(ctx context.Context, keys []schema.Key) (banned, lifted int) {
	ctx, cancel := context.WithTimeout(ctx, bansTimeout)
	defer cancel()
	snapshot, err := c.Gateway.Bans(ctx, c.CalledBy)
	if err != nil {
		return 0, 0
	}
	found, err := snapshot.Find(ctx, keys)
	if err != nil {
		return 0, 0
	}
	for _, bans := range found {
		if slices.ContainsFunc(bans, func(b ban.Ban) bool { return b.Lift == nil }) {
			banned++
		} else if len(bans) > 0 {
			lifted++
		}
	}
	return banned, lifted
}

// PossibleKeys leaves out the keys that are too long for any row. A log entry holds whole keys, so one
// of many megabytes would hold up its shard. The collection's own max_length is not the limit, because a
// restore applies a takedown to the backups of earlier collections of the same name.
func PossibleKeys(keys []schema.Key) []schema.Key {
	tooLong := func(key schema.Key) bool { return len(key.Str) > schema.MaxString }
	if !slices.ContainsFunc(keys, tooLong) {
		return keys
	}
	return slices.DeleteFunc(slices.Clone(keys), tooLong)
}

// NoneMatch reports whether it is known that no live row passes a filter. If the read fails, a
// resent delete is therefore not repeated. A new call still is, so takedowns do not depend on the query nodes.
func (c Collection) NoneMatch(ctx context.Context, which *filter.Expr) bool {
	answer, err := c.Gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{read.Scan(which, 1)}})
	return err == nil && answer.Epoch <= c.Epoch && len(answer.Results[0].Hits) == 0
}
