package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file applies a returned replica's delete to the keys that have not been listed since. See journal/log/returned-deletes.md.

// deleteReturned deletes the keys that have not been listed after since, and returns the others. A leader also spares those
// that its record cannot vouch for. Unless version is zero, it is known that a row which was listed before it was listed before since.
func (g *Gateway) deleteReturned(ctx context.Context, def *catalog.Collection, keys []schema.Key, since hlc.Timestamp, version uint64) (spared []schema.Key, err error) {
	returned := shardclient.Retry{GuardFlags: protocol.GuardFlags{Returned: true}}
	for len(keys) > 0 {
		n := min(banBatch(keys), read.MaxLimit)
		_, skipped, err := g.WriteIf(ctx, def.ID, Mutation{Deletes: keys[:n], Retry: returned}, protocol.Condition{UnchangedSince: since, FromClient: true})
		if err == nil && version != 0 && def.HasStamps() {
			skipped, err = g.deleteListedBefore(ctx, def, skipped, version)
		}
		if err != nil {
			return nil, err
		}
		keys, spared = keys[n:], append(spared, skipped...)
	}
	return spared, nil
}

// deleteListedBefore deletes some keys, but for those whose rows were listed under a catalog version or a later one. It returns those.
func (g *Gateway) deleteListedBefore(ctx context.Context, def *catalog.Collection, keys []schema.Key, version uint64) (relisted []schema.Key, err error) {
	isRelisted := filter.NullOrAbove(&def.Schema, int64(version)-1, def.Schema.Attr(schema.ListedField))
	for len(keys) > 0 {
		keys = sortedKeys(keys)
		answer, err := g.Read(ctx, def.ID, Query{Requests: []read.Request{read.Scan(isRelisted.Among(&def.Schema, keys), len(keys))}})
		if err != nil {
			return nil, err
		}
		found := map[schema.Key]bool{}
		for _, hit := range answer.Results[0].Hits {
			found[hit.Key], relisted = true, append(relisted, hit.Key)
		}
		others := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return found[key] })
		if len(others) == 0 {
			break
		}
		if err := failpoint.Hit("returned/read"); err != nil {
			return nil, err
		}
		// The leader deletes a row that has only been edited since the read. Whatever it skips is read again.
		_, keys, err = g.WriteIf(ctx, def.ID, Mutation{Deletes: others}, protocol.Condition{UnchangedSince: answer.Snapshot, OrMatches: isRelisted.Not()})
		if err != nil {
			return nil, err
		}
	}
	return relisted, nil
}
