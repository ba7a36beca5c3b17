package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// saveAudit gives a backup the audit log of its collection, and of the earlier holders of its names.
func (j Job) saveAudit(ctx context.Context, m *Manifest, store blob.Store) (err error) {
	m.AuditWarnings, err = j.Gateway.ExportAudit(ctx, m.Collection.ID, func(excerpt []byte) error {
		return m.put(ctx, store, &m.Audit, "audit-%05d", excerpt)
	})
	if err != nil {
		return fmt.Errorf("cannot copy the audit log: %w", err)
	}
	return nil
}

// restoreAudit never fails the restore, since no row depends on the audit log. It sets p.AuditNotRestored instead.
func (j Job) restoreAudit(ctx context.Context, def *catalog.Collection, p *Plan) error {
	for _, m := range p.auditSources() {
		for _, part := range m.Audit {
			excerpt, err := m.get(ctx, p.store, part)
			if err == nil {
				err = retryStep(ctx, func() error { return j.Gateway.ImportAudit(ctx, def.ID, excerpt) })
			}
			if err != nil && p.AuditNotRestored == nil {
				p.AuditNotRestored = err
			}
			if retryable(err) || ctx.Err() != nil {
				return ctx.Err()
			}
		}
	}
	return nil
}

// auditSources returns the backup, and the newest of each collection that has had its name since. Those say why its rows are held.
func (p *Plan) auditSources() []*Manifest {
	sources := []*Manifest{p.Manifest}
	seen := map[catalog.GlobalID]bool{}
	for _, m := range slices.Backward(p.backups) {
		subject := m.subject()
		isHeir := subject.Is(p.subject()) || slices.ContainsFunc(append([]string{p.Collection.Name}, p.Collection.Naming.Aliases...), subject.HasHadName)
		if m.Time > p.Time && isHeir && !seen[subject.GlobalID()] {
			sources, seen[subject.GlobalID()] = append(sources, m), true
		}
	}
	return sources
}
