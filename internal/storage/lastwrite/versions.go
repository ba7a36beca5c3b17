package lastwrite

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// A versioned delete has two entries besides that of any delete, under neighbouring digests. The first has its time, so
// the key's last delete was versioned if the two times are equal. The second has the version in place of a time.
// A merge keeps the greatest value of each digest, and so the highest version. See journal/log/versioned-deletes.md.

const (
	// versionTag is set in a value that is a version. No timestamp has it.
	versionTag = 1 << 63
	// The low bits of a digest tell those entries apart. A version has 63 bits beside its tag, so its sign is among these.
	timeSlot, negativeSlot, positiveSlot, slotMask = 0, 1, 2, 3
)

func isVersion(value hlc.Timestamp) bool { return value&versionTag != 0 }

// versionDigest returns the digest of the entry that has the time of a key's last versioned delete.
func versionDigest(key uint64, field schema.VersionField) uint64 {
	return codec.Mix(key+uint64(field)) &^ (callBit | slotMask)
}

func appendVersions(entries []entry, c *growing.Change) []entry {
	for i, version := range c.Versions.Values {
		if version == schema.FinalVersion {
			continue
		}
		digest, slot := versionDigest(keyDigest(c.Deletes[i]), c.Versions.Field), uint64(positiveSlot)
		if version < 0 {
			slot = negativeSlot
		}
		entries = append(entries, entry{digest | timeSlot, c.Time}, entry{digest | slot, hlc.Timestamp(version) | versionTag})
	}
	return entries
}

// LastDelete is the last delete of a key.
type LastDelete struct {
	Time    hlc.Timestamp // or zero if there is none on record
	Version int64         // or schema.FinalVersion
}

// lastDeletes returns Answer.LastDeletes, given when each key was deleted. It reports whether it could read the record.
func (r *Record) lastDeletes(ctx context.Context, q Query, keys []schema.Key, deletedAt []hlc.Timestamp) (map[schema.Key]LastDelete, bool) {
	const deleteSlot, slots = slotMask, slotMask + 1
	var probes []probe
	last := make(map[schema.Key]LastDelete, len(keys))
	for i, key := range keys {
		last[key] = LastDelete{deletedAt[i], schema.FinalVersion}
		if deletedAt[i] == 0 {
			continue
		}
		digest := keyDigest(key)
		probes = append(probes, probe{entry{digest: digest}, i*slots + deleteSlot})
		for slot := range deleteSlot {
			probes = append(probes, probe{entry{digest: versionDigest(digest, q.VersionField) | uint64(slot)}, i*slots + slot})
		}
	}
	if len(probes) == 0 {
		return last, true
	}
	slices.SortFunc(probes, byDigest)
	q.Began = hlc.Max // Inherited times that were lowered to it could not be told apart.
	_, ok := r.lasting.lookUp(ctx, &q, 0, probes)
	values := make([][slots]hlc.Timestamp, len(keys))
	for _, p := range probes {
		values[p.key/slots][p.key%slots] = p.time
	}
	for i, v := range values {
		switch {
		case v[timeSlot] != v[deleteSlot]:
		case isVersion(v[positiveSlot]):
			last[keys[i]] = LastDelete{deletedAt[i], int64(v[positiveSlot] &^ versionTag)}
		case isVersion(v[negativeSlot]):
			last[keys[i]] = LastDelete{deletedAt[i], int64(v[negativeSlot])}
		}
	}
	return last, ok
}
