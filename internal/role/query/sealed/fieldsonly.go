package sealed

import (
	"context"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/index/rabitq"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file loads the regions of a Host that is FieldsOnly. They have the same columns, versions and
// field indexes as any other, but their index of the placing vector is empty, and they have no local files.

var errFieldsOnly = failure.NotServed.Errorf("this node has only the rows' fields, and not their vectors")

// loadFields is the rest of Load for such a region.
func (s *Shelf) loadFields(ctx context.Context, spec *view.Region, metric vector.Metric, stored *segment.Stored) (*Region, error) {
	dim := s.schema.Dim
	empty := rabitq.New(encoding(spec.Normalized, metric), dim, make([]float32, dim))
	slot, err := s.takeSlot()
	if err != nil {
		return nil, err
	}
	r := &Region{
		shelf: s, slot: slot, file: spec.File, normalized: spec.Normalized, metric: empty.Metric(),
		originals: newOriginals(nil, dim), columns: newColumns(s.schema),
	}
	r.codes.Store(&codes{Index: empty})
	a := appender{pacer: s.host.newPacer()}
	err = r.fill(stored.Through, func() error {
		return stored.Stream(ctx, stored.Dead(), func(b *segment.Block, _ []segment.Origin) error {
			return a.append(ctx, r, newRows{Block: b})
		})
	})
	if err != nil {
		return nil, err
	}
	return r.checked(stored)
}

// appendFields is the rest of append for such a region. The fingerprints let it be checked against its checkpoint's digest.
func (a *appender) appendFields(r *Region, b *segment.Block) {
	dim := b.Dim()
	for i, key := range b.Keys {
		r.columns.append(key, b.Attrs[i], vector.FingerprintOf(b.Vectors[i*dim:][:dim]))
		a.step()
	}
}
