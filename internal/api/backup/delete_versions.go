package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// saveDeleteVersions gives a backup its collection's record of deletes, if that has had versioned ones.
func (j Job) saveDeleteVersions(ctx context.Context, m *Manifest, store blob.Store) error {
	err := j.Gateway.ExportDeletes(ctx, m.Collection.ID, false, func(excerpt []byte) error {
		return m.put(ctx, store, &m.DeleteVersions, "delete-versions-%05d", excerpt)
	})
	if err != nil {
		return fmt.Errorf("cannot copy the versions of the deleted keys: %w", err)
	}
	return nil
}

// restoreDeleteVersions keeps a replay of old events from listing the keys that were deleted before the backup, or since.
// An operator who undoes the later deletes gets only the backup's own.
func (j Job) restoreDeleteVersions(ctx context.Context, def *catalog.Collection, p *Plan) error {
	carry := func(excerpt []byte) error { return j.Gateway.CarryDeletes(ctx, def.ID, excerpt) }
	if err := p.readDeleteVersions(ctx, p.store, carry); err != nil || p.Until != hlc.Max {
		return err
	}
	for _, m := range slices.Backward(p.backups) {
		if m.Time > p.Time && m.subject().Is(p.subject()) {
			if err := m.readDeleteVersions(ctx, p.store, carry); err != nil {
				return err
			}
			break // It has all that are still within the horizon.
		}
	}
	for _, s := range p.sources.all {
		if s.local && !s.abandoned && s.Is(p.subject()) {
			// If the original is stalled, the plan has a gap for its last deletes.
			return retryStep(ctx, func() error { return j.Gateway.ExportDeletes(ctx, s.ID, true, carry) })
		}
	}
	return nil
}

func (m *Manifest) readDeleteVersions(ctx context.Context, store blob.Store, visit func(excerpt []byte) error) error {
	for _, part := range m.DeleteVersions {
		excerpt, err := m.get(ctx, store, part)
		if err == nil {
			err = visit(excerpt)
		}
		if err != nil {
			return fmt.Errorf("cannot restore the versions of the deleted keys: %w", err)
		}
	}
	return nil
}
