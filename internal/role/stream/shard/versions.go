package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/ban"
)

// A key with no row has the version of its last delete, and a delete that was given none has schema.FinalVersion.
// An edit lists the key again only with a higher version. A delete of such a key can only raise its version.
// See protocol.Version, and journal/log/versioned-deletes.md.

// deleteVersions has the recent versioned deletes, by key and field. Each has its version in the place of deleteTimes.sent.
// A snapshot holds only the time of the newest, so a shard that has had none never asks the durable record for them.
type deleteVersions struct{ table tombstones }

func versionHash(key schema.Key, field schema.VersionField) uint64 {
	return key.Hash() ^ codec.Mix(uint64(field))
}

func (d *deleteVersions) record(w *write) {
	if w.Versions == nil {
		return
	}
	for i, version := range w.Versions.Values {
		d.table.add(tombstone{versionHash(w.Deletes[i], w.Versions.Field), deleteTimes{w.Time, hlc.Timestamp(version)}})
	}
}

// newest returns a time after which the log has no versioned delete, or zero if it has none at all.
func (d *deleteVersions) newest() hlc.Timestamp {
	if n := len(d.table.generations); n > 0 {
		return d.table.generations[n-1].newest
	}
	return d.table.forgotten
}

// forgottenThrough returns a table that lacks the versioned deletes up to a time.
func forgottenThrough(t hlc.Timestamp) (d deleteVersions) {
	d.table.forgetAll(t)
	return d
}

// versionOfDelete returns the version of a key's last delete, or ifNone if it has none on
// record. It returns false if only the durable record could tell, and has not.
func (c *lateCheck) versionOfDelete(key schema.Key, field schema.VersionField, ifNone int64) (version int64, known bool) {
	last, remembered := c.find(deletedKeys, key.Hash(), 0)
	if remembered {
		pending, applied := &c.pending.versions.table, &c.leader.versions.table
		for _, table := range [...]*tombstones{pending, applied} {
			if x, found := table.find(versionHash(key, field), last.time-1); found {
				return int64(x.sent), true
			}
		}
		if max(pending.forgotten, applied.forgotten) < last.time {
			return schema.FinalVersion, true
		}
	}
	if remembered && c.coverage(deletedKeys).Through < last.time || !remembered && c.unread(deletedKeys) != 0 {
		c.need(deletedKeys, max(last.time, c.mark(deletedKeys)))
		return 0, false
	}
	if c.past == nil {
		return ifNone, true
	}
	recorded, asked := c.past.LastDeletes[key]
	switch {
	case remembered && recorded.Time != last.time: // The record has a gap there, or was not asked.
		return schema.FinalVersion, asked
	case recorded.Time == 0:
		return ifNone, asked
	}
	return recorded.Version, true
}

// knowsVersions reports whether the versions that an attempt would record are settled.
func (c *lateCheck) knowsVersions(a *protocol.Attempt) bool {
	return !a.Guard.Version.Absent || !slices.ContainsFunc(a.Write.Deletes, func(key schema.Key) bool {
		_, known := c.versionOfDelete(key, a.Guard.Version.Field, 0)
		return !known
	})
}

// finallyDeleted answers the dry run of a versioned delete of keys that have no rows. It returns those whose last delete had no version.
func (c *lateCheck) finallyDeleted(a *protocol.Attempt) []schema.Key {
	return slices.DeleteFunc(slices.Clone(a.Write.Deletes), func(key schema.Key) bool {
		last, _ := c.versionOfDelete(key, a.Guard.Version.Field, 0) // See knowsVersions.
		return last != schema.FinalVersion
	})
}

// skipListed is applyCondition for a versioned delete of keys that had no rows. Its copies and its rivals do not hold it up.
func (c *lateCheck) skipListed(w *write, condition *protocol.Condition) (work int) {
	since := condition.UnchangedSince
	if c.mark(insertedKeys) > since {
		return c.applyCondition(w, condition)
	}
	work = len(w.Deletes)
	w.Write, w.skipped = partition(&w.Write, func(key schema.Key) bool {
		_, listed := c.find(insertedKeys, key.Hash(), since)
		return !listed
	})
	return work
}

// versionsOf returns the versions at which some keys are deleted, or nil if the delete has none.
func (c *lateCheck) versionsOf(keys []schema.Key, v protocol.Version) *schema.DeleteVersions {
	if v.Field == 0 || len(keys) == 0 {
		return nil
	}
	versions := &schema.DeleteVersions{Field: v.Field, Values: slices.Repeat([]int64{v.Value}, len(keys))}
	for i := 0; v.Absent && i < len(keys); i++ {
		last, _ := c.versionOfDelete(keys[i], v.Field, v.Value) // See knowsVersions.
		versions.Values[i] = max(v.Value, last)
	}
	return versions
}

// absentKeys returns those of an edit's missing keys that had no row at all. The others have
// one that it may not touch, such as an expired row, which is newer than any delete of its key.
func absentKeys(a *protocol.Attempt) []schema.Key {
	if len(a.Edit.Skipped) == 0 || a.Guard.Version.Field == 0 {
		return a.Edit.Missing
	}
	untouched := without(schema.Write{Deletes: a.Edit.Missing}, a.Write.Rows.Keys).Deletes
	return without(schema.Write{Deletes: a.Edit.Missing}, untouched).Deletes
}

// findDeleteVersions turns into tombstones those states of an edit's keys that a versioned delete has left.
// It notes those keys in c.versioned, since their versions protect them better than the guard would.
func (c *lateCheck) findDeleteVersions(a *protocol.Attempt, states map[schema.Key]keyState, bans ban.Union) protocol.Verdict {
	field, edit := a.Guard.Version.Field, a.Edit
	if field == 0 || edit.OnMissing != schema.InsertMissing || edit.Version.Compare == schema.AnyVersion || len(states) == 0 {
		return protocol.Applied
	}
	for _, key := range edit.Patches.Keys {
		if states[key].presence != schema.TakenDown || bans.Banned(key) {
			continue
		}
		version, known := c.versionOfDelete(key, field, schema.FinalVersion)
		switch {
		case !known && c.needs.any:
			return protocol.Busy
		case !known:
			return protocol.Stale // The key had a row when it was read, so the record was not asked about it.
		case version != schema.FinalVersion:
			states[key] = keyState{edit.Tombstone(version), schema.DeletedAtVersion}
			c.versioned = append(c.versioned, key)
		}
	}
	return protocol.Applied
}
