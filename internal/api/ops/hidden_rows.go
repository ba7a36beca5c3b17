package ops

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
)

// SplitKeys sorts keys into those whose rows pass a filter at a Strong snapshot, and the others.
func (c Collection) SplitKeys(ctx context.Context, keys []schema.Key, which *filter.Expr) (passed, others []schema.Key, err error) {
	if len(keys) == 0 {
		return nil, nil, nil
	}
	keys = slices.SortedFunc(slices.Values(keys), schema.Key.Compare)
	request := read.Scan(which.Among(&c.Schema, keys), len(keys))
	answer, err := c.Gateway.Read(ctx, c.ID, gateway.Query{Requests: []read.Request{request}, Reserve: From(ctx).ReserveScratch})
	if err == nil && answer.Epoch > c.Epoch {
		err = ErrRedefined
	}
	if err != nil {
		return nil, nil, err
	}
	passed = KeysOf(answer.Results[0].Hits)
	return passed, slices.DeleteFunc(keys, func(key schema.Key) bool { return HasKey(passed, key) }), nil
}

// HasKey reports whether some sorted keys include one.
func HasKey(sorted []schema.Key, key schema.Key) bool {
	_, found := slices.BinarySearchFunc(sorted, key, schema.Key.Compare)
	return found
}

// deleteHidden deletes those of some keys whose rows no client can see, and returns the others. It neither counts nor bans them.
// They are not left to the purge, since a gateway whose time is a little earlier may still show them, or renew them.
func (d *filterDelete) deleteHidden(ctx context.Context, keys []schema.Key, matchedAt hlc.Timestamp) ([]schema.Key, error) {
	c := d.collection
	if !c.HidesRows() {
		return keys, nil
	}
	hidden, others, err := c.SplitKeys(ctx, keys, c.Visible(c.Gateway.ExpiryTime(c.Collection)).Not())
	uncounted := *d
	uncounted.options.Ban = nil
	for err == nil && len(hidden) > 0 {
		var rewritten []schema.Key
		n := gateway.ConditionalBatch(hidden)
		rewritten, err = uncounted.deleteIf(ctx, hidden[:n], protocol.Condition{UnchangedSince: min(matchedAt, cmp.Or(d.options.UnchangedSince, matchedAt))})
		hidden, others = hidden[n:], append(others, rewritten...)
	}
	slices.SortFunc(others, schema.Key.Compare)
	return others, err
}

// KeysOf returns the keys of some hits.
func KeysOf(hits []read.Hit) []schema.Key {
	keys := make([]schema.Key, len(hits))
	for i := range hits {
		keys[i] = hits[i].Key
	}
	return keys
}
