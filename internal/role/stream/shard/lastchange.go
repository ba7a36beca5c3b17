package shard

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// lastChanges is leader.changesAfter, except that it may leave out any write that is not the last to one of some keys.
// It finds those in the tables of recent writes, so its cost does not grow with the age of the snapshot. It
// scans the log, for up to mostScanned keys, only if the tables do not reach back that far or two keys share a hash.
func (c *lateCheck) lastChanges(since hlc.Timestamp, mostScanned int, keyLists ...[]schema.Key) (changes []*growing.Change, work int, ok bool) {
	l := c.leader
	floor, _ := l.segment.Bounds()
	if since < floor || since > l.newest {
		return nil, 0, false
	}
	if max(c.mark(insertedKeys), c.mark(deletedKeys)) > since {
		return l.changesWithin(since, c.entry, mostScanned)
	}
	changedAt := map[schema.Key]hlc.Timestamp{}
	for _, keys := range keyLists {
		for _, key := range keys {
			if t := c.lastChangeTime(key, since); t != 0 {
				changedAt[key] = t
			}
		}
	}
	for _, t := range slices.Compact(slices.Sorted(maps.Values(changedAt))) {
		change := l.changeAt(t, c.entry)
		if change == nil {
			break
		}
		changes = append(changes, change)
		work += len(change.Deletes) + change.Rows.Len()
	}
	if work > maxCheckedKeys {
		return nil, 0, false
	}
	for _, change := range changes {
		for _, keys := range [][]schema.Key{change.Deletes, change.Rows.Keys} {
			for _, key := range keys {
				if changedAt[key] == change.Time {
					delete(changedAt, key)
				}
			}
		}
	}
	if len(changedAt) > 0 { // Some time was that of another key.
		return l.changesWithin(since, c.entry, mostScanned)
	}
	return changes, work, true
}

// lastChangesOrStale is lastChanges for a write whose gateway reads its rows again if it is stale. That is cheaper than a long scan.
func (c *lateCheck) lastChangesOrStale(readAt hlc.Timestamp, keys []schema.Key) (changes []*growing.Change, work int, ok bool) {
	const scannedPerKey = 1024 // They take about as long to hash as one row takes to read again.
	return c.lastChanges(readAt, min(scannedPerKey*len(keys), maxCheckedKeys), keys)
}

// lastChangeTime returns when a key, or another with its hash, was last written or deleted, or zero if that was not after since.
func (c *lateCheck) lastChangeTime(key schema.Key, since hlc.Timestamp) (last hlc.Timestamp) {
	hash := key.Hash()
	for _, which := range []table{insertedKeys, deletedKeys} {
		if times, found := c.find(which, hash, since); found {
			last = max(last, times.time)
		}
	}
	return last
}

// changeAt returns the write that was stamped t, whether or not it has committed, or nil. The entry e is the one being built.
func (l *leader) changeAt(t hlc.Timestamp, e *entry) *growing.Change {
	if t <= l.newest {
		if changes, _ := l.segment.Changes(t-1, t); len(changes) > 0 {
			return changes[0]
		}
		return nil
	}
	writes := e.writes
	for i := range l.proposals {
		proposed := l.proposals[i].writes
		if len(proposed) > 0 && t <= proposed[len(proposed)-1].Time {
			writes = proposed
			break
		}
	}
	i, found := sort.Find(len(writes), func(i int) int { return cmp.Compare(t, writes[i].Time) })
	if !found {
		return nil
	}
	return &writes[i].Change
}
