package ops

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// DeleteVersion makes a delete by key spare the rows that are newer than it, and outrank the older writes that arrive later.
// Such a delete is safe however late or often it applies, so it needs no guard.
type DeleteVersion struct {
	Attr    int // the position of an integer field
	Value   int64
	OrEqual bool // a row of the same version is deleted too
}

// maxVersionedReads is how often a versioned delete reads the keys that have changed under it. Only a
// key that is deleted or listed again between a read and its write needs another.
const maxVersionedReads = 16

// outranks reports whether the delete removes a row. Any version is greater than a null.
func (v DeleteVersion) outranks(s *schema.Schema, row schema.Row) bool {
	stored := s.Attrs[v.Attr].Filled(schema.Attr(row.Attrs, v.Attr))
	return stored.Null() || v.Value > stored.Int || v.Value == stored.Int && v.OrEqual
}

// outranked returns a filter that passes only rows which the delete removes, or nil.
func (v DeleteVersion) outranked(s *schema.Schema) *filter.Expr {
	switch {
	case v.OrEqual:
		return filter.NullOrAbove(s, v.Value, v.Attr).Not()
	case v.Value > math.MinInt64:
		return filter.NullOrAbove(s, v.Value-1, v.Attr).Not()
	}
	return nil
}

// DeleteVersioned deletes some keys at a version, and counts the rows that it removed. Sent is that of a shardclient.Retry.
func (c Collection) DeleteVersioned(ctx context.Context, keys []schema.Key, version DeleteVersion, sent hlc.Timestamp) (done Deleted, err error) {
	keys = PossibleKeys(keys)
	if len(keys) > read.MaxLimit || gateway.ConditionalBatch(keys) < len(keys) {
		return done, failure.Invalid.Errorf("a versioned delete may list up to %d keys, and 1 MiB of them", read.MaxLimit)
	}
	d := versionedDelete{collection: c, version: version, sent: sent}
	for reads := 0; err == nil && len(keys) > 0; reads++ {
		if reads == maxVersionedReads {
			err = failure.Unavailable.Errorf("these keys keep being deleted and listed again; retry: %s", schema.NameKeys(c.Schema.Key.Type, keys))
			break
		}
		keys, err = d.try(ctx, keys)
	}
	switch {
	case err == nil || !d.wrote || errors.Is(err, failure.Unknown):
		return d.done, err
	case errors.Is(err, gateway.ErrDecodeAgain):
		return d.done, gateway.DecodeAgainError(true)
	}
	return d.done, shardclient.PartlyApplied(err)
}

// versionedDelete is one such call.
type versionedDelete struct {
	collection Collection
	version    DeleteVersion
	sent       hlc.Timestamp
	done       Deleted
	wrote      bool
}

// try reads some keys, deletes those that it should, and returns those that changed in between.
func (d *versionedDelete) try(ctx context.Context, keys []schema.Key) (changed []schema.Key, _ error) {
	c := d.collection
	keys = slices.Compact(slices.SortedFunc(slices.Values(keys), schema.Key.Compare))
	request := read.Scan((*filter.Expr)(nil).Among(&c.Schema, keys), len(keys))
	request.WantAttrs = true
	answer, err := c.Gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{request}, Reserve: From(ctx).ReserveScratch})
	switch {
	case err != nil && failure.CodeOf(err) == failure.Internal:
		return nil, failure.Unavailable.Errorf("cannot read the versions of the rows to delete: %v", err)
	case err != nil:
		return nil, err
	case answer.Epoch > c.Epoch:
		return nil, ErrRedefined
	}
	d.done.At = max(d.done.At, answer.Snapshot)
	var older []schema.Key
	for _, hit := range answer.Results[0].Hits {
		if d.version.outranks(&c.Schema, hit.Row) {
			older = append(older, hit.Key)
		}
	}
	listed := KeysOf(answer.Results[0].Hits)
	absent := slices.DeleteFunc(keys, func(key schema.Key) bool { return HasKey(listed, key) })

	// The rows go first, since the other keys may have to wait for the record of deletes.
	changed, err = d.write(ctx, older, false, protocol.Condition{UnchangedSince: answer.Snapshot, OrMatches: d.version.outranked(&c.Schema)})
	if err != nil {
		return nil, err
	}
	d.done.Count += int64(len(older) - len(changed))
	relisted, err := d.write(ctx, absent, true, protocol.Condition{UnchangedSince: answer.Snapshot})
	return append(changed, relisted...), err
}

func (d *versionedDelete) write(ctx context.Context, keys []schema.Key, absent bool, condition protocol.Condition) (skipped []schema.Key, _ error) {
	if len(keys) == 0 {
		return nil, nil
	}
	c, m := d.collection, gateway.Mutation{Deletes: keys, Retry: shardclient.Retry{Sent: d.sent}}
	m.Retry.Version = protocol.Version{Field: schema.VersionFieldOf(c.Schema.Attrs[d.version.Attr].Name), Value: d.version.Value, Absent: absent}
	at, skipped, err := c.Gateway.WriteIf(ctx, c.ID, m, condition)
	d.done.At, d.wrote = max(d.done.At, at), d.wrote || err == nil
	return skipped, err
}
