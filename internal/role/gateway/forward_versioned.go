package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Once an alias has been switched, clients may write to both collections, so either's rows may be the newer.
// A versioned delete that is forwarded then, in either direction, is judged by its target's rows.

// maxForwardReads bounds how often keys are read again because they were listed between a read and its write.
const maxForwardReads = 16

// judgingAttr returns the position of the field by which a target judges a forwarded write, or -1 if it takes the write as it is.
func judgingAttr(def, target *catalog.Collection, w *shardclient.Write) int {
	if w.Retry.Version.Field == 0 || w.Bans != nil || !def.SwitchedAliasTo(target) && !target.SwitchedAliasTo(def) {
		return -1
	}
	return slices.IndexFunc(target.Schema.Attrs, func(f schema.Field) bool { return schema.VersionFieldOf(f.Name) == w.Retry.Version.Field })
}

// forwardVersioned deletes some keys from a target at w's version, and spares the rows that have a higher one.
func (g *Gateway) forwardVersioned(ctx context.Context, target *catalog.Collection, attr int, keys []schema.Key, w *shardclient.Write) error {
	c, err := g.Writable(ctx, target.ID)
	if err != nil {
		return err
	}
	s, version := &target.Schema, w.Retry.Version
	for range maxForwardReads {
		keys = sortedKeys(keys)
		request := read.Scan((*filter.Expr)(nil).Among(s, keys), len(keys))
		request.WantAttrs = true
		answer, err := g.Read(ctx, target.ID, Query{Requests: []read.Request{request}})
		if err != nil {
			return err
		}
		var older, changed []schema.Key
		listed := map[schema.Key]bool{}
		for _, hit := range answer.Results[0].Hits {
			listed[hit.Key] = true
			if stored := s.Attrs[attr].Filled(schema.Attr(hit.Row.Attrs, attr)); stored.Null() || stored.Int <= version.Value {
				older = append(older, hit.Key)
			}
		}
		absent := slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return listed[key] })
		for i, some := range [][]schema.Key{older, absent} {
			if len(some) == 0 {
				continue
			}
			forward := shardclient.Write{Parts: split(Mutation{Deletes: some}, len(target.Shards)), BanMode: w.BanMode, Audit: w.Audit}
			forward.Condition = protocol.Condition{UnchangedSince: answer.Snapshot}
			forward.Retry.Version = protocol.Version{Field: version.Field, Value: version.Value, Absent: i == 1}
			if i == 0 {
				forward.Condition.OrMatches = filter.NullOrAbove(s, version.Value, attr).Not()
			}
			_, skipped, err := c.Logs.Write(ctx, forward)
			if err != nil {
				return g.Explain(target.ID, err)
			}
			changed = append(changed, skipped...)
		}
		keys = changed
		if len(keys) == 0 {
			return nil
		}
	}
	return failure.Unavailable.Errorf("these keys keep being listed again: %s", schema.NameKeys(s.Key.Type, keys))
}
