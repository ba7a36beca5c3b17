package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A successor may rightly be ahead of the old collection: it has had writers of its own since it took over
// one name, or the old one has been restored. The old one then decides only the keys that have changed in it since.

// owedSince returns those of some differing keys whose change in the old collection, after an earlier switch,
// the successor lacks. It does not look up the keys that are known to have changed.
func (p *pair) owedSince(ctx context.Context, keys []schema.Key, switched hlc.Timestamp, known func(schema.Key) bool) (owed []schema.Key, _ error) {
	for some := range slices.Chunk(sortedKeys(keys), comparedKeys) {
		originals, copies, err := p.readBoth(ctx, some)
		if err != nil {
			return nil, err
		}
		var unknown []schema.Key
		for _, key := range some {
			switch {
			case p.isAhead(originals.rows[key], copies.rows[key]):
			case known(key):
				owed = append(owed, key)
			default:
				unknown = append(unknown, key)
			}
		}
		changed, err := p.changedSince(ctx, unknown, switched)
		if err != nil {
			return nil, err
		}
		owed = append(owed, changed...)
	}
	return owed, nil
}

// isAhead reports whether the row of a successor that is in use counts as newer than its original.
// While the old collection has an alias, one that has outlived its original may be a late copy instead.
func (p *pair) isAhead(original, copied *schema.Row) bool {
	if !p.next.shows(copied) {
		return false
	}
	if !p.old.shows(original) {
		return len(p.old.Naming.Aliases) == 0
	}
	field := cmp.Or(p.next.Naming.VersionField, p.old.Naming.VersionField)
	was, known := p.old.version(original, field)
	is, alsoKnown := p.next.version(copied, field)
	return known && alsoKnown && is.Int > was.Int
}

// deleteEnded is deleteSurplus for a switch. A restored collection may have missed a key's renewal or
// relisting, so only a takedown since the restore counts. Under a TTL, none can be told from an expiry.
func (p *pair) deleteEnded(ctx context.Context, keys []schema.Key, originals rowPage, since hlc.Timestamp) (kept []schema.Key, _ error) {
	if !p.old.MayBeRestoredBehind(p.next.Collection) {
		return p.deleteSurplus(ctx, keys, originals, since)
	}
	if p.old.StampsRows() {
		return keys, nil
	}
	changed, err := p.changedSince(ctx, keys, p.old.Origin.Opened)
	if err != nil {
		return nil, err
	}
	judged := keySet(changed)
	kept, err = p.deleteSurplus(ctx, changed, originals, since)
	return append(kept, slices.DeleteFunc(keys, func(key schema.Key) bool { return judged[key] })...), err
}

// changedSince returns those of some keys that may have been written or deleted in the old collection after a time.
func (p *pair) changedSince(ctx context.Context, keys []schema.Key, at hlc.Timestamp) ([]schema.Key, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	// The guard of a late call takes an age. A write shows the logs' time, even if they have been idle.
	asked := time.Now()
	now, err := p.g.Write(Decoded(ctx, "", p.old.Collection), p.old.ID, Mutation{Confirm: true})
	if err != nil {
		return nil, err
	}
	return p.changedOnRecord(ctx, keys, asked.Add(-max(now.Time().Sub(at.Time()), 0)))
}

// changedOnRecord makes dry runs of a late insert. It halves the keys as it needs to, since each gives one verdict for them all.
func (p *pair) changedOnRecord(ctx context.Context, keys []schema.Key, since time.Time) (changed []schema.Key, _ error) {
	c, err := p.g.Writable(ctx, p.old.ID)
	if err != nil {
		return nil, err
	}
	late := shardclient.Retry{Earliest: since, GuardFlags: protocol.GuardFlags{Late: true, Strict: true, DryRun: true}}
	_, _, err = c.Logs.Write(ctx, shardclient.Write{Parts: keysByShard(keys, len(p.old.Shards)), Retry: late, BanMode: protocol.SkipBanned})
	if !errors.Is(err, shardclient.ErrSuperseded) {
		return nil, err
	}
	if len(keys) == 1 {
		return keys, nil
	}
	for half := range slices.Chunk(keys, (len(keys)+1)/2) {
		found, err := p.changedOnRecord(ctx, half, since)
		if err != nil {
			return nil, err
		}
		changed = append(changed, found...)
	}
	return changed, nil
}
