package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// This file adds rows to those that a restore has held, when the restored collection takes a name.

// heldAtOnce bounds the rows of one write, and of one file of the list.
const heldAtOnce = 1 << 14

// heldRow is a key that a collection has banned, or has taken down at some time.
type heldRow struct {
	key    schema.Key
	in     *catalog.Collection
	at     hlc.Timestamp // or zero
	banned bool
}

// holdRows deletes some rows of a restored collection, and lists them for release. Only the backup's own rows can be
// released, so it returns the keys that clients have written since the restore. It then holds none, unless they race it.
func (g *Gateway) holdRows(ctx context.Context, def *catalog.Collection, rows []heldRow) (written []schema.Key, _ error) {
	keys := make([]schema.Key, len(rows))
	for i, row := range rows {
		keys[i] = row.key
	}
	if def.Origin.HeldRows == nil {
		return keys, nil
	}
	unchanged, since, err := g.UnchangedSinceOpening(ctx, def, keys)
	if errors.Is(err, ErrWritesUnrecorded) {
		return keys, nil
	}
	if err != nil {
		return nil, err
	}
	restored := keySet(unchanged)
	// A key may also have changed by a takedown, or by another call that holds it.
	written, err = g.shownKeys(ctx, def.ID, slices.DeleteFunc(keys, func(key schema.Key) bool { return restored[key] }))
	if err != nil || len(written) > 0 {
		return written, err
	}
	rows = slices.DeleteFunc(rows, func(row heldRow) bool { return !restored[row.key] })
	for len(rows) > 0 {
		n := min(len(rows), heldAtOnce)
		skipped, err := g.holdBatch(ctx, def, rows[:n], since)
		if err != nil {
			return nil, err
		}
		rows = rows[n:]
		if len(skipped) > 0 { // A leader also skips every key once that time is too long ago.
			return g.holdRows(ctx, def, append(skipped, rows...))
		}
	}
	return nil, nil
}

// holdBatch lists the rows first, so that none is ever missing without its reason. It returns those that may have changed since a time.
func (g *Gateway) holdBatch(ctx context.Context, def *catalog.Collection, rows []heldRow, since hlc.Timestamp) (changed []heldRow, _ error) {
	var keys []schema.Key
	var causes []takedown.Deletion
	for _, row := range rows {
		keys = append(keys, row.key)
		if row.at != 0 {
			causes = append(causes, g.deletion(row.key, row.in, row.at, takedown.Settled|takedown.Held))
		}
		if row.banned {
			causes = append(causes, g.deletion(row.key, def, 0, takedown.Banned))
		}
	}
	if err := g.StoreSettled(ctx, def.ID, takedown.MarshalDeletions(causes)); err != nil {
		return nil, err
	}
	ctx, cancel := outliveCaller(ctx)
	defer cancel()
	var at hlc.Timestamp
	kept := map[schema.Key]bool{}
	for len(keys) > 0 {
		n := ConditionalBatch(keys)
		written, skipped, err := g.WriteRestored(holding(ctx), def.ID, Mutation{Deletes: keys[:n]}, protocol.Condition{UnchangedSince: since})
		if err != nil {
			return nil, err
		}
		maps.Copy(kept, keySet(skipped))
		at, keys = max(at, written), keys[n:]
	}
	var marks []takedown.Deletion
	for _, row := range rows {
		if kept[row.key] {
			changed = append(changed, row)
		} else {
			marks = append(marks, g.deletion(row.key, def, max(at, row.at), takedown.Settled|takedown.Withdrawn))
		}
	}
	return changed, g.StoreSettled(ctx, def.ID, takedown.MarshalDeletions(marks))
}

func (g *Gateway) deletion(key schema.Key, in *catalog.Collection, at hlc.Timestamp, flags takedown.Flags) takedown.Deletion {
	return takedown.Deletion{Key: takedown.DigestOf(key), Time: at, In: g.placeOf(in), Flags: flags}
}

func (g *Gateway) placeOf(def *catalog.Collection) takedown.Collection {
	return takedown.Collection{Cluster: g.Net.Cluster(), ID: uint64(def.ID), Name: def.Name, Restored: def.Origin != nil}
}

// SettledName names a file after its checksum. Such files hold digests and no keys, and are deleted with the collection.
func SettledName(id catalog.ID, file []byte) string {
	return fmt.Sprintf("%s%x", SettledFolder(id), sha256.Sum256(file))
}

// StoreSettled adds a file to a restored collection's list of settled deletes.
func (g *Gateway) StoreSettled(ctx context.Context, id catalog.ID, file []byte) error {
	err := g.Store.Put(ctx, SettledName(id, file), file)
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return failure.Unavailable.Errorf("cannot store the list of held rows: %v", err)
	}
	return nil
}

// ErrWritesUnrecorded is matched by an error of UnchangedSinceOpening.
var ErrWritesUnrecorded = errors.New("its record of writes has a gap, so the restore's rows cannot be told from those written since")

// UnchangedSinceOpening returns those keys that a restored collection has taken no write of since it opened, and the strong
// snapshot up to which that is so.
func (g *Gateway) UnchangedSinceOpening(ctx context.Context, def *catalog.Collection, keys []schema.Key) ([]schema.Key, hlc.Timestamp, error) {
	unchanged := make(map[takedown.Digest]schema.Key, len(keys))
	for _, key := range keys {
		unchanged[takedown.DigestOf(key)] = key
	}
	through, err := g.eachChangeSinceOpening(ctx, def, func(key takedown.Digest) error {
		delete(unchanged, key)
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	return slices.Collect(maps.Values(unchanged)), through, nil
}

// eachChangeSinceOpening visits every key that has been written in a restored collection since it opened, and some that
// have been deleted. It returns the strong snapshot up to which that is so.
func (g *Gateway) eachChangeSinceOpening(ctx context.Context, def *catalog.Collection, visit func(takedown.Digest) error) (hlc.Timestamp, error) {
	recent, err := g.ChangesAfter(ctx, def.ID, def.Origin.Opened)
	if err != nil {
		return 0, err
	}
	for _, change := range recent.Changes {
		for _, key := range slices.Concat(change.Deletes, change.Rows.Keys) {
			if err := visit(takedown.DigestOf(key)); err != nil {
				return 0, err
			}
		}
	}
	if now := g.State.Catalog().Get(def.ID); now != nil && now.BulkImportBase() != 0 { // No log or record has a bulk import's keys.
		err := g.EachImportedKey(ctx, now, func(keys []schema.Key) (err error) {
			for i := 0; i < len(keys) && err == nil; i++ {
				err = visit(takedown.DigestOf(keys[i]))
			}
			return err
		})
		if err != nil {
			return 0, err
		}
	}
	sealed := takedown.Interval{After: def.Origin.Opened, Through: recent.After}
	if sealed.After >= sealed.Through {
		return recent.Through, nil
	}
	gaps, err := takedown.NewWriteRecord(g.Store, uint64(def.ID)).Scan(ctx, sealed, len(def.Shards), func(writes []takedown.Entry) error {
		for _, w := range writes {
			if err := visit(w.Key); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(gaps) > 0 {
		err = failure.Invalid.Errorf("collection %q: %w", def.Name, ErrWritesUnrecorded)
	}
	return recent.Through, err
}
