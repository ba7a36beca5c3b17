package milvus

import (
	"cmp"
	"context"
	"regexp"

	"github.com/cespare/xxhash/v2"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/parcelbright/tidewater/internal/api/milvus/sdkretry"
	"github.com/parcelbright/tidewater/internal/api/ops"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/audit"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// deleteOptions is zero for an ordinary delete.
type deleteOptions struct {
	ops.DeleteOptions
	banImplied bool // the call is a plain delete, in a collection whose deletes are bans
}

// hash tells a call from one with the same filter and other options.
func (o deleteOptions) hash() uint64 {
	hash := codec.Mix(uint64(o.UnchangedSince))
	if o.Ban != nil {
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
	options.UnchangedSince, err = conditionOf(ctx)
	if err != nil {
		return nil, err
	}
	if options.Ban == nil && c.Properties.DeletesAreBans {
		options.Ban = &ban.Order{ID: call.banID(), Note: s.note(ctx, cmp.Or(audit.ReasonOf(ctx), "deleted while "+banProperty+" was set"))}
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
	keys = ops.PossibleKeys(keys)
	err = call.submit(ctx, func(retry shardclient.Retry) (err error) {
		at, err = s.resolved(c).BanUnlessLifted(ctx, keys, order, retry)
		return s.explainDrop(ctx, c, err)
	})
	if !call.stopped {
		return at, err
	}
	if at, banned := s.resolved(c).ConfirmBanned(ctx, which); banned {
		return at, nil
	}
	return 0, err
}

// javaIDs matches the filter that the Java SDK makes of a delete's ids.
var javaIDs = regexp.MustCompile(`^\w+ in \[(?:(?:-?\d+|"[^"]*"),?)*\]$`)

// deleteUnguarded deletes keys with a ban or a condition, and never challenges the call.
func (s *server) deleteUnguarded(ctx context.Context, c *collection, call *writeCall, keys []schema.Key, options deleteOptions) (hlc.Timestamp, error) {
	if options.UnchangedSince == 0 {
		at, err := s.gateway.Ban(ctx, c.ID, keys, options.Ban)
		return at, s.explainDrop(ctx, c, err)
	}
	if len(keys) > read.MaxLimit || gateway.ConditionalBatch(keys) < len(keys) {
		return 0, invalid("a delete with %s may list up to %d keys, and 1 MiB of them", conditionKey, read.MaxLimit)
	}
	return s.writeIfUnchanged(ctx, c, call, gateway.Mutation{Deletes: keys, Ban: options.Ban}, false, hashKeys(c, keys)^options.hash(), options.UnchangedSince)
}
