package milvus

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// deleteOptions say what a delete does beyond deleting. The zero value is an ordinary delete.
type deleteOptions struct {
	ban            *ban.Order    // unless nil, the keys are also banned
	banImplied     bool          // the call is a plain delete, in a collection whose deletes are bans
	unchangedSince hlc.Timestamp // unless zero, only the keys that are unchanged since then are deleted
}

// hash tells a call from one with the same filter and other options.
func (o deleteOptions) hash() uint64 {
	hash := codec.Mix(uint64(o.unchangedSince))
	if o.ban != nil {
		hash = ^hash
	}
	return hash
}

func (s *server) delete(ctx context.Context, r *milvuspb.DeleteRequest) (*milvuspb.MutationResult, error) {
	return s.deleteWith(ctx, r, deleteOptions{})
}

// deleteWith completes the options from the call's metadata and the collection's properties, and deletes.
func (s *server) deleteWith(ctx context.Context, r *milvuspb.DeleteRequest, options deleteOptions) (*milvuspb.MutationResult, error) {
	to := writeTarget{name: r.CollectionName, partition: r.PartitionName, rows: s.sentDelete(ctx, options, func(*collection) *milvuspb.DeleteRequest { return r })}
	return s.writeTo(ctx, to, func(ctx context.Context, c *collection, call writeCall) (*milvuspb.MutationResult, error) {
		return s.deleteIn(ctx, c, call, r, options)
	})
}

func (s *server) deleteIn(ctx context.Context, c *collection, call writeCall, r *milvuspb.DeleteRequest, options deleteOptions) (_ *milvuspb.MutationResult, err error) {
	options.unchangedSince, err = conditionOf(ctx)
	if err != nil {
		return nil, err
	}
	if options.ban == nil && c.Properties.DeletesAreBans {
		options.ban = &ban.Order{ID: call.banID(), Note: s.note(ctx, cmp.Or(audit.ReasonOf(ctx), "deleted while "+banProperty+" was set"))}
		options.banImplied = true
	}
	return s.deleteRows(ctx, c, call, r, options)
}

// banID returns the ID of the ban that a delete makes. Attempts that are known to be of one call share it.
func (c *writeCall) banID() ban.ID {
	switch {
	case c.Expiry != 0:
		return ban.ID(codec.Mix(xxhash.Sum64(c.ID[:]) + uint64(c.Expiry)))
	case c.NodeCall != 0:
		return ban.ID(c.NodeCall)
	}
	return ban.ID(max(c.attempt, 1))
}

// banGuarded serves a delete of keys as a ban. It has a plain delete's fingerprint, since its first attempt may have been one.
func (s *server) banGuarded(ctx context.Context, c *collection, call *writeCall, which *filter.Expr, order *ban.Order) (at hlc.Timestamp, err error) {
	keys, _, _ := which.Keys()
	call.Identify(sdkretry.Keyed, hashKeys(c, keys))
	if call.ID != [16]byte{} {
		// A ban may take several writes, which cannot share an ID. No other call has this fingerprint.
		call.Retry = shardclient.Retry{Fingerprint: call.Fingerprint, Earliest: call.Earliest, ResentSince: call.Arrived}
		call.RepeatsOnly = true
	}
	keys = possibleKeys(keys)
	err = call.submit(ctx, func(retry shardclient.Retry) (err error) {
		at, err = s.banUnlessLifted(ctx, c, keys, order, retry)
		return s.explainDrop(ctx, c, err)
	})
	if !call.stopped {
		return at, err
	}
	if banned, _ := s.countBans(ctx, c, keys); banned == len(keys) && s.noneMatch(ctx, c, which) {
		if at, failed := s.gateway.Write(ctx, c.ID, gateway.Mutation{Confirm: true}); failed == nil {
			return at, nil // There is nothing to repeat.
		}
	}
	return 0, err
}

// banUnlessLifted adds to a guard what the shards' own leaves out: a call that may have applied before must not undo a lift.
func (s *server) banUnlessLifted(ctx context.Context, c *collection, keys []schema.Key, order *ban.Order, retry shardclient.Retry) (hlc.Timestamp, error) {
	if !retry.ResentSince.IsZero() {
		first := retry
		first.Unique = true // So only a repeat waits for the bans to be read.
		if at, err := s.gateway.BanGuarded(ctx, c.ID, keys, order, first); !errors.Is(err, shardclient.ErrSuperseded) {
			return at, err
		}
		if _, lifted := s.countBans(ctx, c, keys); lifted > 0 {
			return 0, failure.Invalid.Errorf("%w: an identical delete has applied, and the ban of one of its keys has been lifted", shardclient.ErrSuperseded)
		}
	}
	return s.gateway.BanGuarded(ctx, c.ID, keys, order, retry)
}

// countBans returns how many of some keys are banned, and how many no longer are.
// Both are zero if the bans cannot be read promptly, so that no takedown depends on the object store.
func (s *server) countBans(ctx context.Context, c *collection, keys []schema.Key) (banned, lifted int) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	snapshot, err := s.gateway.Bans(ctx, c.fullName)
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

// javaIDs matches the filter that the Java SDK makes of a delete's ids.
var javaIDs = regexp.MustCompile(`^\w+ in \[(?:(?:-?\d+|"[^"]*"),?)*\]$`)

// deleteUnguarded deletes keys with a ban or a condition, and never challenges the call.
func (s *server) deleteUnguarded(ctx context.Context, c *collection, call *writeCall, keys []schema.Key, options deleteOptions) (hlc.Timestamp, error) {
	if options.unchangedSince == 0 {
		at, err := s.gateway.Ban(ctx, c.ID, keys, options.ban)
		return at, s.explainDrop(ctx, c, err)
	}
	if len(keys) > read.MaxLimit || gateway.ConditionalBatch(keys) < len(keys) {
		return 0, invalid("a delete with %s may list up to %d keys, and 1 MiB of them", conditionKey, read.MaxLimit)
	}
	return s.writeIfUnchanged(ctx, c, call, gateway.Mutation{Deletes: keys, Ban: options.ban}, false, hashKeys(c, keys)^options.hash(), options.unchangedSince)
}
