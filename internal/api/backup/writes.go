package backup

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// Writes is a backup's copy of the record of the keys written in its collection since that one's previous
// backup. A delete that backups have copied outlasts the cluster's records, so what overrules it must too.
type Writes struct {
	Keys []Part
	// Checkpoints has one part: the takedown.Checkpoints of each related collection with this one, by ID.
	Checkpoints []Part
	// No write between CompleteAfter and the backup's time is missing.
	CompleteAfter hlc.Timestamp
	// Undone has the times of the collection's earlier backups that copied a write which a rollback has since lost.
	Undone []hlc.Timestamp `json:",omitempty"`
}

// copyWrites sets m.Writes, given the earlier backups of the same name.
func (j Job) copyWrites(ctx context.Context, store blob.Store, m *Manifest, earlier []*Manifest) error {
	if !m.Collection.HasRelatives() {
		return nil
	}
	id := m.subject().GlobalID()
	m.Writes = &Writes{}
	after, err := j.findUndone(ctx, store, m, earlier)
	if err != nil {
		return err
	}
	var entries []takedown.Entry
	flush := func(atLeast int) error {
		if len(entries) < atLeast {
			return nil
		}
		defer func() { entries = entries[:0] }()
		return m.put(ctx, store, &m.Writes.Keys, "writes-%05d", takedown.Marshal(entries))
	}
	answer, err := j.Gateway.Writes(ctx, admin.WritesQuery{In: id, Deleted: after, Through: m.Time}, func(batch []takedown.Entry) error {
		entries = append(entries, batch...)
		return flush(takedownsPerPart)
	})
	if err == nil {
		err = flush(1)
	}
	if err != nil {
		return err
	}
	m.Writes.CompleteAfter = max(after, answer.CompleteAfter)

	checkpoints := map[catalog.ID]takedown.Checkpoints{}
	for _, r := range m.Related {
		answer, err := j.Gateway.Writes(ctx, admin.WritesQuery{In: id, DeletedIn: r.ID}, nil)
		if err != nil {
			return err
		}
		// Of those from before the previous backup, the last says all that there is to say about later writes.
		for len(answer.Checkpoints) > 1 && answer.Checkpoints[1].Writes <= after {
			answer.Checkpoints = answer.Checkpoints[1:]
		}
		checkpoints[r.ID] = answer.Checkpoints
	}
	text, err := json.Marshal(checkpoints)
	if err != nil {
		return err
	}
	return m.put(ctx, store, &m.Writes.Checkpoints, "checkpoints-%05d.json", text)
}

// readWrites is admin.Client.Writes, with what the backups have copied added to what the cluster knows.
// It passes over a file that it cannot read, which can only leave more rows out.
func (j Job) readWrites(ctx context.Context, p *Plan, deletesIn admin.Relative, q admin.WritesQuery, visit func([]takedown.Entry) error) (admin.WritesAnswer, error) {
	answer, err := j.Gateway.Writes(ctx, q, visit)
	if err != nil {
		return answer, err
	}
	return p.addCopiedWrites(ctx, deletesIn, q, answer, visit)
}

// addCopiedWrites is the part of readWrites that reads the backups.
func (p *Plan) addCopiedWrites(ctx context.Context, deletesIn admin.Relative, q admin.WritesQuery, answer admin.WritesAnswer, visit func([]takedown.Entry) error) (admin.WritesAnswer, error) {
	own := slices.IndexFunc(p.backups, func(m *Manifest) bool { return m.Time == q.Through && m.subject().GlobalID() == q.In })
	for _, m := range slices.Backward(p.backups) {
		if m.Writes == nil || m.subject().GlobalID() != q.In || own >= 0 && p.backups[own].disowns(m) {
			continue
		}
		// If the backup does not list the collection, whatever it says of that ID is about another, or takes it for a dropped one.
		noted, listed := m.note(deletesIn)
		// If a rollback has undone a drop that it lists, its writes follow only the deletes from before that drop.
		reach := m.reach(noted, deletesIn)
		dropUndone := reach != noted.Position
		intact := true
		for _, part := range m.Writes.Checkpoints {
			var checkpoints map[catalog.ID]takedown.Checkpoints
			data, err := m.get(ctx, p.store, part)
			intact = intact && err == nil && json.Unmarshal(data, &checkpoints) == nil
			if dropUndone {
				for i, c := range checkpoints[q.DeletedIn] {
					checkpoints[q.DeletedIn][i].Deletes = min(c.Deletes, reach)
				}
			}
			if listed {
				answer.Checkpoints = takedown.NewCheckpoints(append(answer.Checkpoints, checkpoints[q.DeletedIn]...)...)
			}
		}
		if m.Time <= min(q.Deleted, answer.Checkpoints.WritesAfter(q.Deleted)) {
			break
		}
		// A write that was given up between this backup and q.Through is not in the rows of that time, which may have the key's older row.
		through := q.Through
		for _, lost := range answer.Lost {
			if m.Time <= lost.Through && lost.Through <= q.Through {
				through = min(through, lost.After)
			}
		}
		for _, part := range m.Writes.Keys {
			var entries []takedown.Entry
			data, err := m.get(ctx, p.store, part)
			if err == nil {
				entries, err = takedown.Unmarshal(data)
			}
			intact = intact && err == nil
			for i, e := range entries {
				if id := uint64(deletesIn.ID); !listed {
					entries[i].Positions = nil
				} else if dropUndone && e.Positions.Of(id).Time == hlc.Max {
					entries[i].Positions = &takedown.Positions{Catalog: e.Positions.Catalog, Live: []takedown.Position{{Collection: id, Time: reach, Current: true}}}
				}
			}
			if err := visit(slices.DeleteFunc(entries, func(e takedown.Entry) bool { return e.Time > through })); err != nil {
				return answer, err
			}
		}
		if intact && answer.CompleteAfter <= m.Time {
			answer.CompleteAfter = min(answer.CompleteAfter, m.Writes.CompleteAfter)
		}
	}
	return answer, ctx.Err()
}
