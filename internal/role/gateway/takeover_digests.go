package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/lastwrite"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A sealed takedown is only a digest, by which no row can be looked up. This file compares
// those with the records of written keys, so that a takeover which will find nothing need not scan.

// lastWrites has the times at which some keys were last written, or zero.
type lastWrites = map[lastwrite.Digest]hlc.Timestamp

func writeDigestOf(key schema.Key) lastwrite.Digest {
	return lastwrite.DigestOf(takedown.DigestOf(key))
}

// findWrites fills in the times of a collection's writes in an interval. It reports whether none can be missing.
func (g *Gateway) findWrites(ctx context.Context, def *catalog.Collection, within takedown.Interval, last lastWrites) (whole bool, err error) {
	recent := RecentDeletes{After: hlc.Max}
	if !g.State.Catalog().Closed(def.ID) { // The unsealed writes come first. Whatever is sealed meanwhile is then in the store.
		recent, err = g.ChangesAfter(ctx, def.ID, within.After)
	}
	if err != nil {
		return false, err
	}
	for _, change := range recent.Changes {
		for _, key := range change.Rows.Keys {
			digest := writeDigestOf(key)
			if at, wanted := last[digest]; wanted && change.Time <= within.Through {
				last[digest] = max(at, change.Time)
			}
		}
	}
	whole = true
	if recent.After > within.After {
		whole, err = lastwrite.Writes(ctx, g.Store, def, within, recent.After, last)
	}
	return whole && def.BulkImportBase() == 0, err // No log has had the rows of a bulk import.
}

// mayHaveAny returns false if the records show that a collection has no row for any of some bans, or of the name's sealed takedowns.
func (t *takeover) mayHaveAny(ctx context.Context, def *catalog.Collection, banned []ban.Digest) (bool, error) {
	if !t.record.sealed && len(banned) == 0 {
		return false, nil
	}
	if t.record.sealed && !t.keepsKeyType() { // No digest can be converted.
		return true, nil
	}
	live := lastWrites{}
	for digest, last := range t.record.last {
		if isTakedown(last.cause) {
			live[lastwrite.DigestOf(digest)] = 0
		}
	}
	for _, digest := range banned {
		live[lastwrite.DigestOfBan(digest)] = 0
	}
	whole, err := t.g.findWrites(ctx, def, takedown.Interval{Through: hlc.Max}, live)
	if err != nil || !whole {
		return true, err
	}
	maps.DeleteFunc(live, func(_ lastwrite.Digest, at hlc.Timestamp) bool { return at == 0 })
	if err := t.g.dropDeleted(ctx, def, live); err != nil || len(live) == 0 {
		return false, err
	}
	for _, digest := range banned {
		if live[lastwrite.DigestOfBan(digest)] != 0 {
			return true, nil
		}
	}
	down, err := t.record.stillDown(ctx, func(key takedown.Digest) bool { return live[lastwrite.DigestOf(key)] != 0 })
	return len(down) > 0, err
}

// keepsKeyType reports whether every holder of the name is known to have had the type of key that the next one has.
func (t *takeover) keepsKeyType() bool {
	current := t.g.State.Catalog()
	for i, tenure := range t.record.tenures {
		had := tenure.Holder.Schema.Key.Type // An outline has none.
		if had == 0 && i == len(t.record.tenures)-1 {
			had, _ = current.KeyTypeOf(t.name)
		}
		if had != t.keyType {
			return false
		}
	}
	return true
}

// dropDeleted removes the keys that a collection is known to have deleted since it wrote them.
func (g *Gateway) dropDeleted(ctx context.Context, def *catalog.Collection, written lastWrites) error {
	if len(written) == 0 {
		return nil
	}
	_, _, err := g.eachDelete(ctx, def, 0, func(e takedown.Entry, _ *schema.Key) error {
		if digest := lastwrite.DigestOf(e.Key); e.Time > written[digest] {
			delete(written, digest)
		}
		return nil
	})
	return err
}

// stillDown returns those of the wanted takedowns whose keys the name is not known to have written since.
func (r *nameRecord) stillDown(ctx context.Context, wanted func(takedown.Digest) bool) (map[takedown.Digest]lastDelete, error) {
	down := map[takedown.Digest]lastDelete{}
	for key, last := range r.last {
		if isTakedown(last.cause) && wanted(key) {
			down[key] = last
		}
	}
	for i, t := range r.tenures {
		written := lastWrites{}
		for key, last := range down {
			if int(last.tenure) <= i {
				written[lastwrite.DigestOf(key)] = 0
			}
		}
		if len(written) == 0 {
			continue
		}
		if _, err := r.g.findWrites(ctx, t.Holder, takedown.Interval{After: t.After, Through: t.Through}, written); err != nil {
			return nil, err
		}
		maps.DeleteFunc(down, func(key takedown.Digest, last lastDelete) bool {
			at := written[lastwrite.DigestOf(key)]
			return int(last.tenure) < i && at != 0 || int(last.tenure) == i && at > last.at
		})
	}
	return down, nil
}

// TakedownsOfFreeName visits what a name keeps down, for a restore under it.
// It leaves out the deletes of the holders that the restore reads itself.
func (g *Gateway) TakedownsOfFreeName(ctx context.Context, name string, read []catalog.ID, visit func([]takedown.Deletion) error) error {
	current, err := g.CurrentCatalog(ctx)
	if err != nil {
		return err
	}
	tenures, err := g.tenuresBefore(ctx, current, name, &catalog.Collection{})
	if err != nil {
		return err
	}
	// If the deletes are too many to hold, it takes a part of the digests at a time.
	for part, parts := uint64(0), uint64(1); part < parts; {
		r := g.newNameRecord(tenures)
		inPart := func(key takedown.Digest) bool { return scaled(key, parts) == part }
		if parts > 1 {
			r.only = inPart
		}
		for i, t := range tenures {
			if slices.Contains(read, t.Holder.ID) {
				r.through[i] = hlc.Max
			}
		}
		err := r.update(ctx)
		if errors.Is(err, errTooManyDeletes) {
			part, parts = 2*part, 2*parts
			continue
		}
		if err != nil {
			return err
		}
		down, err := r.stillDown(ctx, inPart)
		if err != nil {
			return err
		}
		var deletions []takedown.Deletion
		for key, last := range down {
			deletions = append(deletions, takedown.Deletion{Key: key, Time: last.at, In: g.placeOf(tenures[last.tenure].Holder)})
		}
		if err := visit(deletions); err != nil {
			return err
		}
		part++
	}
	return nil
}

// scaled returns which of n equal ranges has a digest.
func scaled(key takedown.Digest, n uint64) uint64 {
	index, _ := bits.Mul64(binary.BigEndian.Uint64(key[:]), n)
	return index
}
