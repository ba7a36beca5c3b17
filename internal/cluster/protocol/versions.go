package protocol

import (
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Version is the part of a guard that concerns the versions of deleted keys. It needs compat.Retained.
//
// In a delete, the shard records Value with each key. In an edit that may insert, only Field is set, and
// the edit lists a key again if its last delete has a lower version in that field.
type Version struct {
	Field schema.VersionField
	Value int64
	// Absent says that the delete's keys had no rows. Each keeps the version of its last delete if that is higher.
	// The write's Condition then counts no delete as a change. A dry run lists as skipped the keys whose last delete had no version.
	Absent bool
}

// Carried is a part of another collection's record of deletes, for one shard to add to its own. It needs compat.Retained.
type Carried struct {
	Shard   int
	Entries string // see lastwrite.Export
}

// IsFor reports whether there is something for a shard.
func (c *Carried) IsFor(shard int) bool { return c.Entries != "" && c.Shard == shard }

// These bits of an encoded guard say whether it has a Version, and a Carried.
const versionBit, carriedBit = 1 << 21, 1 << 22

func (f *GuardFlags) versionBits() (bits uint64) {
	if f.Version.Field != 0 {
		bits |= versionBit
	}
	if f.Carried != (Carried{}) {
		bits |= carriedBit
	}
	return bits
}

func (f *GuardFlags) encodeVersions(w *codec.Writer, bits uint64) {
	if bits&versionBit != 0 {
		w.Uint32(uint32(f.Version.Field))
		w.Int(f.Version.Value)
		w.Bool(f.Version.Absent)
	}
	if bits&carriedBit != 0 {
		w.Uint(uint64(f.Carried.Shard))
		w.Text(f.Carried.Entries)
	}
}

func (f *GuardFlags) decodeVersions(r *codec.Reader, bits uint64) {
	if bits&versionBit != 0 {
		f.Version = Version{schema.VersionField(r.Uint32()), r.Int(), r.Bool()}
	}
	if bits&carriedBit != 0 {
		f.Carried = Carried{int(r.Uint()), r.Text()}
	}
}
