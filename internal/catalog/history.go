package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/blob"
)

// versionsAtOnce is how many catalogs History reads in parallel.
const versionsAtOnce = 32

// History lists every collection that a cluster has ever had. It reads each version of the
// catalog once, when first asked. The zero value is ready to use, and is safe for concurrent use.
type History struct {
	mu      sync.Mutex // guards the fields below
	version uint64     // the last that was read
	last    map[ID]*Collection
}

// Through returns the last definition, up to a version, of each collection, by rising ID. They
// lack their schemas, and their notes but for Created. A version that is lost or damaged may have created a collection
// that no other mentions, which is returned with only its ID.
func (h *History) Through(ctx context.Context, store blob.Store, version uint64) ([]*Collection, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last == nil {
		h.last = map[ID]*Collection{}
	}
	for records := NewLedger(store).records; h.version < version; {
		catalogs := make([]*Catalog, min(versionsAtOnce, version-h.version))
		var reads errgroup.Group
		for i := range catalogs {
			n := h.version + 1 + uint64(i)
			reads.Go(func() error {
				data, err := records.Get(ctx, n)
				if errors.Is(err, blob.ErrDamaged) || errors.Is(err, blob.ErrNotFound) {
					return nil
				}
				if err == nil {
					catalogs[i], err = decode(n, data)
				}
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return nil, err
		}
		for _, c := range catalogs {
			h.add(c)
		}
	}
	return slices.SortedFunc(maps.Values(h.last), func(a, b *Collection) int { return cmp.Compare(a.ID, b.ID) }), nil
}

// add takes the next version of the catalog, which is nil if it is lost.
func (h *History) add(c *Catalog) {
	h.version++
	if c == nil {
		h.last[ID(h.version)] = &Collection{ID: ID(h.version)}
		return
	}
	for _, def := range c.Collections {
		h.last[def.ID] = &Collection{ID: def.ID, Name: def.Name, Shards: def.Shards, Origin: def.Origin, Notes: def.creationNotes()}
	}
}
