package gateway

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file keeps a plain copy that no switch will compare from undoing a takedown. See journal/api/late-copies.md.

// checkLateCopies refuses a plain write to def's own name, after a switch, that would create a key which has ended in either collection.
// The write carries def's epoch, so one that a switch overtakes is checked again.
func (g *Gateway) checkLateCopies(ctx context.Context, def *catalog.Collection, name string, w *shardclient.Write) error {
	if name != def.Name || len(def.Naming.Aliases) == 0 || w.BanMode != protocol.RefuseBanned || !hasRows(w) {
		return nil
	}
	for _, old := range g.State.Catalog().Collections {
		if !old.SwitchedAliasTo(def) {
			continue
		}
		keys, _ := keysOf(w)
		ended, err := g.revivedBy(ctx, old.ID, def.ID, keys)
		if err != nil && !g.State.Catalog().Closed(old.ID) {
			return errNotRead(err)
		}
		if len(ended) > 0 {
			return failure.Invalid.Errorf("a write to %q by that name is a copy from %q, and these keys were taken down or have expired; "+
				"to list them again, write through an alias: %s", def.Name, old.Name, schema.NameKeys(ended))
		}
	}
	return nil
}

// revivedBy returns those of some keys that the successor does not show, and that have ended.
func (g *Gateway) revivedBy(ctx context.Context, old, next catalog.ID, keys []schema.Key) (revived []schema.Key, _ error) {
	p, err := g.pairOf(old, next)
	if err != nil {
		return nil, err
	}
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, copies, err := p.readBoth(ctx, some)
		if err != nil {
			return nil, err
		}
		some = slices.DeleteFunc(some, func(key schema.Key) bool { return p.next.shows(copies.rows[key]) })
		ended, err := p.ended(ctx, some, originals)
		if err != nil {
			return nil, err
		}
		endedHere, err := p.endedSinceSwitch(ctx, some, originals, copies)
		if err != nil {
			return nil, err
		}
		revived = slices.Concat(revived, ended, endedHere)
	}
	return revived, nil
}

// endedSinceSwitch takes keys that the successor does not show. It returns those that it has taken
// down or let expire itself, and whose originals live but have not been listed again since the last switch.
func (p *pair) endedSinceSwitch(ctx context.Context, keys []schema.Key, originals, copies rowPage) ([]schema.Key, error) {
	switched := p.g.State.Catalog().LastSwitch(p.old.Collection, p.next.Collection).Version
	keys = slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool {
		return !p.old.shows(originals.rows[key]) || p.old.ListedIn(originals.rows[key].Attrs) >= switched
	})
	if len(keys) == 0 || !p.hasStamps() {
		return nil, nil
	}
	recorded, err := p.takenDown(ctx, p.next, keys)
	if err != nil {
		return nil, err
	}
	deleted := keySet(recorded)
	return slices.DeleteFunc(keys, func(key schema.Key) bool { return !deleted[key] && copies.rows[key] == nil }), nil
}

// ended returns those of some keys whose originals were taken down or have expired.
func (p *pair) ended(ctx context.Context, keys []schema.Key, originals rowPage) ([]schema.Key, error) {
	keys = slices.DeleteFunc(slices.Clone(keys), func(key schema.Key) bool { return p.old.shows(originals.rows[key]) })
	if len(keys) == 0 {
		return nil, nil
	}
	recorded, err := p.takenDown(ctx, p.old, keys)
	if err != nil {
		return nil, err
	}
	deleted := keySet(recorded)
	return slices.DeleteFunc(keys, func(key schema.Key) bool { return !deleted[key] && originals.rows[key] == nil }), nil
}
