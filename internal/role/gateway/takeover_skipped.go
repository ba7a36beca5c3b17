package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A name's deletes count as far back as they are on record, and may be billions. A takeover skips those that a restore has
// settled, and all of them if they are too many to hold. This file looks up in those just the keys that they could concern.

// lookedUpAtOnce is how many keys share one reading of the record. Each takes about three times the memory of a delete.
const lookedUpAtOnce = maxNameTakedowns / 4

// readRecord reads the deletes that may concern the collection. If it cannot hold them, it reports that every key must be looked up.
func (t *takeover) readRecord(ctx context.Context) (byKey bool, err error) {
	t.skipped, err = t.record.skipSettled(ctx, t.to)
	if err == nil {
		err = t.record.update(ctx)
	}
	if err == nil && t.skipped {
		err = t.lookUpWrittenSinceOpening(ctx)
	}
	if !errors.Is(err, errTooManyDeletes) && !errors.Is(err, ErrWritesUnrecorded) {
		return false, err
	}
	t.skipped = true
	return true, t.record.skipAll(ctx)
}

func (t *takeover) lookUpWrittenSinceOpening(ctx context.Context) error {
	def := t.g.State.Catalog().Get(t.to)
	if def == nil {
		return ErrDropped
	}
	written := map[takedown.Digest]bool{}
	_, err := t.g.eachChangeSinceOpening(ctx, def, func(key takedown.Digest) error {
		written[key] = true
		if len(written) < lookedUpAtOnce {
			return nil
		}
		defer clear(written)
		return t.record.lookUp(ctx, written)
	})
	if err != nil {
		return err
	}
	return t.record.lookUp(ctx, written)
}

// postpone keeps some of the collection's keys for lookUpUnchecked.
func (t *takeover) postpone(keys []schema.Key) {
	if !t.skipped {
		return
	}
	for _, key := range keys {
		t.unchecked = append(t.unchecked, ownKey(key))
	}
}

func (t *takeover) lookUpUnchecked(ctx context.Context) error {
	digests := make(map[takedown.Digest]bool, len(t.unchecked))
	for _, key := range t.unchecked {
		digests[takedown.DigestOf(key)] = true
		if other, exists := key.OfOtherType(t.keyType); exists {
			digests[takedown.DigestOf(other)] = true
		}
	}
	if err := t.record.lookUp(ctx, digests); err != nil {
		return err
	}
	t.suspect(t.unchecked)
	t.unchecked = nil
	return nil
}

// dropSettled removes the takedowns that a collection's restore has settled, if the restore or a release gave it the row all the same.
func (t *takeover) dropSettled(ctx context.Context, def *catalog.Collection, down map[schema.Key]nameTakedown) error {
	settled := map[takedown.Digest]schema.Key{}
	for key, x := range down {
		if x.at <= t.record.settled[x.tenure] {
			settled[takedown.DigestOf(key)] = key
		}
	}
	if len(settled) == 0 {
		return nil
	}
	unchanged, _, err := t.g.UnchangedSinceOpening(ctx, def, slices.Collect(maps.Values(settled)))
	if err != nil && !errors.Is(err, ErrWritesUnrecorded) {
		return err
	}
	for _, key := range unchanged {
		delete(down, key)
	}
	if len(unchanged) == len(settled) {
		return nil
	}
	listed, err := t.g.settledFlags(ctx, def.ID, settled)
	for digest, flags := range listed {
		if flags&takedown.Released != 0 || flags&(takedown.Held|takedown.Banned) == 0 {
			delete(down, settled[digest])
		}
	}
	return err
}

// settledFlags returns all the flags that a restored collection's list has for each of some keys. It returns none if the list is damaged.
func (g *Gateway) settledFlags(ctx context.Context, id catalog.ID, wanted map[takedown.Digest]schema.Key) (map[takedown.Digest]takedown.Flags, error) {
	objects, err := g.Store.List(ctx, SettledFolder(id))
	if err != nil {
		return nil, err
	}
	flags := map[takedown.Digest]takedown.Flags{}
	for _, object := range objects {
		file, err := g.Store.Get(ctx, object.Name)
		if err != nil || SettledName(id, file) != object.Name {
			return nil, err
		}
		deletions, err := takedown.UnmarshalDeletions(file)
		if err != nil {
			return nil, err
		}
		for _, x := range deletions {
			if _, isWanted := wanted[x.Key]; isWanted {
				flags[x.Key] |= x.Flags
			}
		}
	}
	return flags, nil
}
