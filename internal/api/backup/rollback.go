package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// A rollback of whole machines forks a collection's history, and leaves no mark in the cluster. So a change
// that is older than a backup need not be in that backup's history. Comparing the records shows which are not.

// quietIntervals bounds Manifest.Quiet. The time that a rollback skips is normally among the very longest.
const quietIntervals = 256

// sameCollection reports whether two backups are of one collection. A rolled-back store gives out the same IDs again.
func (m *Manifest) sameCollection(other *Manifest) bool {
	a, b := m.Collection.Origin, other.Collection.Origin
	return m.subject().GlobalID() == other.subject().GlobalID() && (a == nil || b == nil || a.Opened == b.Opened)
}

// findUndone sets m.Writes.Undone, and returns the time of the backup whose copy of the writes m continues, or 0.
func (j Job) findUndone(ctx context.Context, store blob.Store, m *Manifest, earlier []*Manifest) (after hlc.Timestamp, err error) {
	earlier = slices.DeleteFunc(slices.Clone(earlier), func(e *Manifest) bool { return !m.sameCollection(e) || e.Time >= m.Time })
	slices.SortFunc(earlier, func(a, b *Manifest) int { return cmp.Compare(b.Time, a.Time) })
	undone := map[hlc.Timestamp]bool{}
	for _, previous := range earlier {
		last, recorded := previous.lastWrite(ctx, store), false
		if last != 0 {
			q := admin.WritesQuery{In: m.subject().GlobalID(), Deleted: last - 1, Through: m.Time}
			answer, err := j.Gateway.Writes(ctx, q, func(writes []takedown.Entry) error {
				recorded = recorded || slices.ContainsFunc(writes, func(w takedown.Entry) bool { return w.Time == last })
				return nil
			})
			if err != nil {
				return 0, err
			}
			if recorded || answer.CompleteAfter < last { // Otherwise the record has a gap, and what later backups found stands.
				undone[previous.Time] = !recorded
			}
		}
		if undone[previous.Time] {
			after = 0 // Its writes from before the fork must be copied again.
			continue
		}
		after = max(after, previous.Time)
		if previous.Writes != nil {
			for _, t := range previous.Writes.Undone {
				undone[t] = true
			}
		}
		if last != 0 {
			break // It has checked the older ones.
		}
	}
	for _, previous := range earlier {
		if undone[previous.Time] {
			m.Writes.Undone = append(m.Writes.Undone, previous.Time)
		}
	}
	return after, ctx.Err()
}

// lastWrite returns the time of the latest write that a backup has copied, or 0. Like a restore, it passes over unreadable files.
func (m *Manifest) lastWrite(ctx context.Context, store blob.Store) (last hlc.Timestamp) {
	if m.Writes == nil {
		return 0
	}
	for _, part := range m.Writes.Keys {
		data, err := m.get(ctx, store, part)
		if err != nil {
			continue
		}
		entries, _ := takedown.Unmarshal(data)
		for _, e := range entries {
			last = max(last, e.Time)
		}
	}
	return last
}

// disowns reports whether another backup's copy of the writes under the same ID is from a history other than m's.
func (m *Manifest) disowns(other *Manifest) bool {
	return !m.sameCollection(other) || m.Writes != nil && slices.Contains(m.Writes.Undone, other.Time)
}

// noteQuiet sets m.Quiet.
func (j Job) noteQuiet(ctx context.Context, m *Manifest, since hlc.Timestamp) error {
	busy := map[int64]takedown.Interval{} // One for each second bounds the memory.
	reading, err := j.Gateway.Takedowns(ctx, m.Collection.ID, since, func(entries []takedown.Entry) error {
		for _, e := range entries {
			second := e.Time.Time().Unix()
			span := cmp.Or(busy[second], takedown.Interval{After: hlc.Max})
			busy[second] = takedown.Interval{After: min(span.After, e.Time-1), Through: max(span.Through, e.Time)}
		}
		return nil
	})
	if err != nil {
		return err
	}
	read := takedown.Interval{After: since, Through: min(m.Time, reading.Through)}
	quiet := read.Without(slices.AppendSeq(reading.Gaps, maps.Values(busy)))
	slices.SortFunc(quiet, func(a, b takedown.Interval) int { return cmp.Compare(b.Through-b.After, a.Through-a.After) })
	m.Quiet = quiet[:min(len(quiet), quietIntervals)]
	slices.SortFunc(m.Quiet, func(a, b takedown.Interval) int { return cmp.Compare(a.After, b.After) })
	return nil
}

// missed reports whether a delete in the backed-up collection is older than the backup, yet certainly not in its history.
func (m *Manifest) missed(deleted hlc.Timestamp) bool {
	i, _ := slices.BinarySearchFunc(m.Quiet, deleted, func(quiet takedown.Interval, t hlc.Timestamp) int { return cmp.Compare(quiet.Through, t) })
	return i < len(m.Quiet) && m.Quiet[i].After < deleted
}

// takeMissed leaves out, and returns, the rows whose deletes the cluster has and the backup missed.
// Nothing orders such a delete and a write in the backup's history.
func (j Job) takeMissed(ctx context.Context, p *Plan) (map[takedown.Digest]schema.Key, error) {
	missed, own := map[takedown.Digest]schema.Key{}, p.sources[p.subject().GlobalID()]
	if len(p.Quiet) == 0 || own == nil || own.Cluster != p.cluster || own.abandoned {
		return missed, nil
	}
	if _, backedUp := p.note(own.Relative); !backedUp { // It has only taken the ID.
		return missed, nil
	}
	_, err := j.Gateway.Takedowns(ctx, own.ID, p.Quiet[0].After, func(entries []takedown.Entry) error {
		for _, e := range entries {
			if key, kept := p.kept[e.Key]; kept && e.Time <= p.Until && p.missed(e.Time) {
				missed[e.Key] = key
				delete(p.kept, e.Key)
			}
		}
		return nil
	})
	return missed, err
}
