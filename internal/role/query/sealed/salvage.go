package sealed

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/role/query/image"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// This file loads a region from its local files alone, for when those in the store are damaged. The region is
// then as it was at some published frontier, as if its process had only been paused, and needs the deltas since.

// SavedThrough returns the frontier at which SaveLiveness last succeeded, and whether the region has moved on since.
func (r *Region) SavedThrough() (through hlc.Timestamp, stale bool) {
	if r.saved == nil {
		return 0, true
	}
	return *r.saved, *r.saved != r.settled.through
}

// SaveLiveness records which rows are live, for Salvage. It must not race with Advance.
func (r *Region) SaveLiveness(published *view.View) error {
	at := r.settled
	err := r.image.SaveLiveness(image.Liveness{Through: at.through, Reverted: published.Reverted, Digest: at.digest, Buried: r.buried, Live: at.live})
	if err == nil {
		r.saved = new(at.through)
	}
	return err
}

// Salvage is Restore without the store. The published view must list the region.
// An image that cannot be salvaged is left for Restore, unless it proves damaged itself.
func (s *Shelf) Salvage(spec *view.Region, published *view.View) (*Region, error) {
	path, found := s.host.images.unclaimed(spec.File)
	if !found {
		return nil, ErrNoImage
	}
	work := restoration{shelf: s, path: path}
	if err := work.read(new(bytes.Buffer), spec); err != nil {
		return nil, err
	}
	saved, err := work.image.ReadLiveness(path + imageSuffix)
	if err != nil {
		return nil, err
	}
	if saved.Reverted != published.Reverted || saved.Through > published.Frontier || saved.Through < published.DeltasBegin() {
		return nil, fmt.Errorf("%w: view %d does not follow from it", image.ErrUnusable, published.Number)
	}
	if _, claimed := s.host.images.claim(spec.File); !claimed {
		return nil, ErrNoImage
	}
	work.live = saved.Live
	// A load that is cancelled deletes its files, and these may be the last copy.
	r, err := work.build(context.Background(), spec, saved.Through, func(addRows) error { return nil })
	if err != nil {
		return nil, errors.Join(err, removeFiles(path))
	}
	if r.settled.digest != saved.Digest {
		r.Close()
		return nil, fmt.Errorf("%w: its live rows do not have the recorded digest", image.ErrUnusable)
	}
	r.buried = saved.Buried
	return r, nil
}
