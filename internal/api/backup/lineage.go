package backup

import (
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A change carries no position for a collection in another cluster. Only restores order the changes of two
// clusters: whatever came before a backup also came before every change to a collection that descends from it.

// originOf returns the backup from which a collection was restored, given a time at which it was open, if its own backups tell.
func (p *Plan) originOf(id catalog.GlobalID, open hlc.Timestamp) (parent catalog.GlobalID, backupTime hlc.Timestamp) {
	for _, m := range p.backups {
		// After a rollback of the store, several collections may have had the ID, but not at one time.
		origin := m.Collection.Origin
		if origin != nil && m.subject().GlobalID() == id && origin.Opened <= open && open <= m.Time {
			return origin.Parent, origin.BackupTime
		}
	}
	return "", 0
}

// positionBefore returns how far r is known to have got before a collection was restored, or 0. The
// collection is named as in originOf. The answer comes from the backups that it descends from.
func (p *Plan) positionBefore(id catalog.GlobalID, open hlc.Timestamp, r admin.Relative) (position hlc.Timestamp) {
	for range p.backups { // No chain is longer, unless reused IDs have made it a circle.
		id, open = p.originOf(id, open)
		if id == "" {
			break
		}
		i := slices.IndexFunc(p.backups, func(m *Manifest) bool { return m.Time == open && m.subject().GlobalID() == id })
		if i >= 0 {
			noted, _ := p.backups[i].position(r)
			position = max(position, noted)
		}
	}
	return position
}

// ancestors returns the collections that a source is known to descend from, each with the time of the backup that links them.
func (j Job) ancestors(ctx context.Context, p *Plan, s *source) (map[catalog.GlobalID]hlc.Timestamp, error) {
	ancestors := map[catalog.GlobalID]hlc.Timestamp{}
	if !s.Restored {
		return ancestors, nil
	}
	for id, open := s.GlobalID(), s.Since; ; {
		answer, err := j.Gateway.Writes(ctx, admin.WritesQuery{In: id, Deleted: open, Through: open}, nil) // This asks for no writes.
		if err != nil {
			return nil, err
		}
		if answer.Parent == "" || s.forgotten {
			answer.Parent, answer.BackupTime = p.originOf(id, open)
		}
		id, open = answer.Parent, answer.BackupTime
		if _, seen := ancestors[id]; seen || id == "" {
			return ancestors, nil
		}
		ancestors[id] = open
	}
}
