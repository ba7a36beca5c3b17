package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// The written keys tell a relisted key from one that is still down, after its collection has given up a name or has been dropped.

// IsWritten reports whether an object is part of a record of written keys. A dropped collection needs that for as long as it has takedowns on record.
func IsWritten(object string) bool {
	var id, shard int
	_, err := fmt.Sscanf(object, "logs/%d/%d/", &id, &shard)
	return err == nil && strings.Contains(object, writtenFolder)
}

// AddWrittenTail stores the keys that were written later than after, in a shard whose log has committed a drop.
func (s Shard) AddWrittenTail(ctx context.Context, after hlc.Timestamp, changes []*growing.Change) error {
	entries := writtenKeys(changes)
	if len(entries) == 0 {
		return nil
	}
	return s.written().put(ctx, newRun(after, changes[len(changes)-1].Time, entries))
}

// WrittenWithin returns, for each of some keys that a collection's record has, the time of its last write in an interval.
// It leaves out the writes that are unsealed, or that a run has lost, thinned out or replaced by a later one.
func WrittenWithin(ctx context.Context, store blob.Store, def *catalog.Collection, keys []schema.Key, within takedown.Interval) (map[schema.Key]hlc.Timestamp, error) {
	wanted := make([]map[uint64]schema.Key, len(def.Shards))
	for _, key := range keys {
		shard := key.Shard(len(wanted))
		if wanted[shard] == nil {
			wanted[shard] = map[uint64]schema.Key{}
		}
		wanted[shard][keyDigest(key)&^editBit] = key
	}
	written := map[schema.Key]hlc.Timestamp{}
	for index, keys := range wanted {
		if keys == nil {
			continue
		}
		f := Shard{Store: store, ID: catalog.ShardID{Collection: def.ID, Index: index}}.written()
		pick := func(e entry) bool {
			_, found := keys[e.digest&^editBit]
			return found && within.After < e.time && e.time <= within.Through
		}
		entries, err := f.pickAfter(ctx, within.After, pick)
		for merges := 0; errors.Is(err, blob.ErrNotFound) && merges < maxMergesMet; merges++ {
			entries, err = f.pickAfter(ctx, within.After, pick)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range entries {
			key := keys[e.digest&^editBit]
			written[key] = max(written[key], e.time)
		}
	}
	return written, nil
}

// maxMergesMet bounds how often a folder is listed again because a leader has merged some of its runs meanwhile.
const maxMergesMet = 8

// pickAfter returns the wanted entries of the intact runs that end after a time. It keeps no copy of them.
func (f *folder) pickAfter(ctx context.Context, after hlc.Timestamp, wanted func(entry) bool) (entries []entry, _ error) {
	objects, err := f.store.List(ctx, f.path)
	if err != nil {
		return nil, err
	}
	runs := wholeRuns(objects)
	picked := make([][]entry, len(runs))
	var reads panics.Group
	reads.SetLimit(readsAtOnce)
	for i, h := range runs {
		if h.through > after {
			reads.Go(func() (err error) {
				picked[i], err = f.pick(ctx, h, wanted)
				return err
			})
		}
	}
	err = reads.Wait()
	for _, some := range picked {
		entries = append(entries, some...)
	}
	return entries, err
}

func (f *folder) pick(ctx context.Context, h header, wanted func(entry) bool) (entries []entry, _ error) {
	hash := xxhash.New()
	for offset := int64(0); offset < h.size(); offset += partBytes {
		data, err := f.store.Get(ctx, f.objectName(h, offset/partBytes))
		if err != nil {
			return nil, err
		}
		_, _ = hash.Write(data) // It cannot fail.
		for i := range len(data) / entryBytes {
			if e := entryAt(data, i); wanted(e) {
				entries = append(entries, e)
			}
		}
	}
	if hash.Sum64() != h.checksum {
		return nil, nil
	}
	return entries, nil
}
