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

const removedMessage = "a returned replica's deletes apply to these keys; any that you have imported since had data from before its delete"

// relisting says which listings outlive a returned delete.
type relisting struct {
	// deleted is the delete's time. since is that, or else the time of a later switch to the collection.
	deleted, since hlc.Timestamp
	// Unless version is zero, a row that was listed before it was listed before since.
	version uint64
	// timed says that each of the other rows has its schema.ListedAtField.
	timed bool
}

// orByForceOf is for a shard of a successor that took over before the force. A delete was forwarded to it before it was
// acknowledged, so it can lack one only if it has been forced itself. Its own force then dates its rows.
func (r relisting) orByForceOf(successor catalog.Shard) relisting {
	if r.version == 0 {
		own := successor.ForceBefore(r.deleted)
		r.version, r.timed = own.Version, own.Timed
	}
	return r
}

// filter matches the rows that may have such a listing. It is nil if def's rows cannot tell.
func (r relisting) filter(def *catalog.Collection) *filter.Expr {
	if r.version == 0 || !def.HasStamps() {
		return nil
	}
	s := &def.Schema
	relisted := filter.NullOrAbove(s, int64(r.version)-1, s.Attr(schema.ListedField))
	if r.timed && def.HasListingTimes() {
		return relisted.And(filter.NullOrAbove(s, int64(r.deleted), s.Attr(schema.ListedAtField)))
	}
	return relisted
}

// deleteReturned deletes the keys that have not been listed again, and returns the others. It asks the leaders' records,
// which spare whatever they cannot vouch for, and take an import for a listing. It then asks the rows that are left.
func (g *Gateway) deleteReturned(ctx context.Context, def *catalog.Collection, keys []schema.Key, r relisting) (spared []schema.Key, err error) {
	isRelisted := r.filter(def)
	onlyRowsKnow := r.timed && isRelisted != nil && def.BulkImportBase() > r.since // No record has a bulk import's keys.
	returned := shardclient.Retry{GuardFlags: protocol.GuardFlags{Returned: true}}
	for len(keys) > 0 {
		n := min(banBatch(keys), read.MaxLimit)
		skipped := slices.Clone(keys[:n])
		if !onlyRowsKnow {
			_, skipped, err = g.WriteIf(ctx, def.ID, Mutation{Deletes: keys[:n], Retry: returned}, protocol.Condition{UnchangedSince: r.since, FromClient: true})
		}
		if err == nil && isRelisted != nil {
			skipped, err = g.deleteUnlessRelisted(ctx, def, skipped, isRelisted)
		}
		if err != nil {
			return nil, err
		}
		keys, spared = keys[n:], append(spared, skipped...)
	}
	return spared, nil
}

// deleteUnlessRelisted deletes some keys and names them, as an import does those that it leaves out. It spares and returns those whose rows match a filter.
func (g *Gateway) deleteUnlessRelisted(ctx context.Context, def *catalog.Collection, keys []schema.Key, isRelisted *filter.Expr) (relisted []schema.Key, err error) {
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
		changed := keySet(keys)
		g.logKeys(removedMessage, def, slices.DeleteFunc(others, func(key schema.Key) bool { return changed[key] }))
	}
	return relisted, nil
}
