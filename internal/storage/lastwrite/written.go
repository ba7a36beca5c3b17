package lastwrite

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// The written keys tell a relisted key from one that is still down, after its collection has given up a name or has been dropped.
// They also show, without a scan of its rows, that a collection has none of some keys.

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

// Digest is what the record of written keys holds of a key. Two keys rarely share one.
type Digest uint64

// DigestOf shortens a key's digest.
func DigestOf(d takedown.Digest) Digest { return Digest(shorten(d) &^ editBit) }

// DigestOfBan is DigestOf for a ban's digest, which has the same first bytes.
func DigestOfBan(d ban.Digest) Digest { return Digest(d.Check &^ callBit &^ editBit) }

// maxMergesMet bounds how often a folder is listed again because a leader has merged some of its runs meanwhile.
const maxMergesMet = 8

// Writes adds to last, for each of its digests, the time of the last write in an interval that a collection's record has.
// A run has only its last write of each key. Writes reports whether the runs were whole from the interval's start until sealed.
func Writes(ctx context.Context, store blob.Store, def *catalog.Collection, within takedown.Interval, sealed hlc.Timestamp, last map[Digest]hlc.Timestamp) (whole bool, _ error) {
	wanted := func(e entry) bool {
		_, found := last[Digest(e.digest&^editBit)]
		return found && within.After < e.time && e.time <= within.Through
	}
	whole = true
	for index := range def.Shards {
		f := Shard{Store: store, ID: catalog.ShardID{Collection: def.ID, Index: index}}.written()
		entries, covered, err := f.pickThroughMerges(ctx, within.After, wanted)
		if err != nil {
			return false, err
		}
		for _, e := range entries {
			digest := Digest(e.digest &^ editBit)
			last[digest] = max(last[digest], e.time)
		}
		whole = whole && len(takedown.Interval{After: within.After, Through: sealed}.Without(covered)) == 0
	}
	return whole, nil
}

// EverWritten returns those of some keys that a shard's record has a write of, and the time until which that record has every key
// that the shard was ever given. It is zero, and nothing is read, once the first writes have been thinned or lost.
func (s Shard) EverWritten(ctx context.Context, keys []schema.Key) (written map[schema.Key]bool, through hlc.Timestamp, _ error) {
	f := s.written()
	objects, err := f.store.List(ctx, f.path)
	if err != nil || !slices.ContainsFunc(wholeRuns(objects), func(h header) bool { return h.after == 0 && h.hasEveryKey() }) {
		return nil, 0, err
	}
	byDigest := make(map[uint64][]schema.Key, len(keys))
	for _, key := range keys {
		digest := keyDigest(key) &^ editBit
		byDigest[digest] = append(byDigest[digest], key)
	}
	entries, covered, err := f.pickThroughMerges(ctx, 0, func(e entry) bool { return byDigest[e.digest&^editBit] != nil })
	if err != nil {
		return nil, 0, err
	}
	written, through = map[schema.Key]bool{}, hlc.Max
	for _, e := range entries {
		for _, key := range byDigest[e.digest&^editBit] {
			written[key] = true
		}
	}
	for _, gap := range (takedown.Interval{Through: hlc.Max}).Without(covered) {
		through = min(through, gap.After)
	}
	return written, through, nil
}

func (h header) hasEveryKey() bool { return !h.thinned() && !h.expired() && h.lost == 0 }

// pickThroughMerges is pickAfter, which it repeats if a run has been merged since it was listed.
func (f *folder) pickThroughMerges(ctx context.Context, after hlc.Timestamp, wanted func(entry) bool) ([]entry, []takedown.Interval, error) {
	entries, covered, err := f.pickAfter(ctx, after, wanted)
	for merges := 0; errors.Is(err, blob.ErrNotFound) && merges < maxMergesMet; merges++ {
		entries, covered, err = f.pickAfter(ctx, after, wanted)
	}
	return entries, covered, err
}

// pickAfter returns the wanted entries of the intact runs that end after a time, and the intervals whose every written key those have.
func (f *folder) pickAfter(ctx context.Context, after hlc.Timestamp, wanted func(entry) bool) (entries []entry, covered []takedown.Interval, _ error) {
	objects, err := f.store.List(ctx, f.path)
	if err != nil {
		return nil, nil, err
	}
	runs := slices.DeleteFunc(wholeRuns(objects), func(h header) bool { return h.through <= after })
	picked, intact := make([][]entry, len(runs)), make([]bool, len(runs))
	var reads panics.Group
	reads.SetLimit(readsAtOnce)
	for i, h := range runs {
		reads.Go(func() (err error) {
			picked[i], intact[i], err = f.pick(ctx, h, wanted)
			return err
		})
	}
	err = reads.Wait()
	for i, h := range runs {
		if intact[i] && h.hasEveryKey() {
			covered = append(covered, takedown.Interval{After: h.after, Through: h.through})
		}
	}
	return slices.Concat(picked...), covered, err
}

// pick keeps no copy of the run. It returns no entry of one that is damaged.
func (f *folder) pick(ctx context.Context, h header, wanted func(entry) bool) (entries []entry, intact bool, _ error) {
	hash := xxhash.New()
	for offset := int64(0); offset < h.size(); offset += partBytes {
		data, err := f.store.Get(ctx, f.objectName(h, offset/partBytes))
		if err != nil {
			return nil, false, err
		}
		_, _ = hash.Write(data) // It cannot fail.
		for i := range len(data) / entryBytes {
			if e := entryAt(data, i); wanted(e) {
				entries = append(entries, e)
			}
		}
	}
	if hash.Sum64() != h.checksum {
		return nil, false, nil
	}
	return entries, true, nil
}
