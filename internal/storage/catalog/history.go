package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// versionsAtOnce is how many catalogs History reads in parallel.
const versionsAtOnce = 32

// History lists every collection that a cluster has had, but for the Forgotten ones. It reads each version of the
// catalog once, when first asked. The zero value is ready to use, and is safe for concurrent use.
type History struct {
	mu      sync.Mutex // guards the fields below
	archive *archive   // the one that last began with, or nil
	version uint64     // the last that was read
	last    map[ID]*Collection
	skipped map[uint64]bool // the versions up to that one which are worth trying again
}

// Through returns the last definition, up to a version, of each collection, by rising ID. They
// lack their schemas, and their notes but for Created and DroppedAt. A version that is lost or damaged may have created a collection
// that no other mentions, which is returned with only its ID.
func (h *History) Through(ctx context.Context, store blob.Store, version uint64) ([]*Collection, error) {
	return h.read(ctx, store, version, false)
}

// Readable is Through, except that a version which cannot be read for any other reason also
// counts as lost, until a later call can read it.
func (h *History) Readable(ctx context.Context, store blob.Store, version uint64) ([]*Collection, error) {
	return h.read(ctx, store, version, true)
}

func (h *History) read(ctx context.Context, store blob.Store, version uint64, skipUnreadable bool) ([]*Collection, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	ledger := NewLedger(store)
	err := ledger.withArchive(ctx, func(a *archive) error {
		if h.archive == nil || h.archive.blocks != a.blocks {
			h.restart(a)
		}
		return h.advance(ctx, ledger, version, skipUnreadable)
	})
	if err != nil {
		return nil, err
	}
	return byID(h.last), nil
}

// Forgotten returns the latest time at which a collection was dropped that the last list left out, or 0 if it had them all.
func (h *History) Forgotten() hlc.Timestamp {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.archive == nil {
		return 0
	}
	return h.archive.Forgotten
}

func (h *History) restart(a *archive) {
	h.archive, h.version = a, max(a.end(), 1)-1
	h.last, h.skipped = map[ID]*Collection{}, map[uint64]bool{}
	for _, def := range a.Collections {
		h.last[def.ID] = def
	}
}

// advance reads the versions that h lacks, up to the one given.
func (h *History) advance(ctx context.Context, ledger *Ledger, version uint64, skipUnreadable bool) error {
	wanted := slices.Sorted(maps.Keys(h.skipped))
	for n := h.version + 1; n <= version; n++ {
		wanted = append(wanted, n)
	}
	for some := range slices.Chunk(wanted, versionsAtOnce) {
		catalogs, failed := make([]*Catalog, len(some)), make([]bool, len(some))
		var reads panics.Group
		for i, n := range some {
			reads.Go(func() (err error) {
				catalogs[i], err = ledger.recall(ctx, n)
				failed[i] = err != nil
				return err
			})
		}
		if err := reads.Wait(); err != nil && (!skipUnreadable || ctx.Err() != nil) {
			return err
		}
		for i, n := range some {
			h.add(n, catalogs[i])
			delete(h.skipped, n)
			if failed[i] {
				h.skipped[n] = true
			}
		}
	}
	return nil
}

// add takes the next version of the catalog, or one that was skipped. It is nil if it is lost.
func (h *History) add(version uint64, c *Catalog) {
	next := version > h.version
	h.version = max(h.version, version)
	if c == nil {
		if next {
			h.last[ID(version)] = &Collection{ID: ID(version)}
		}
		return
	}
	if known := h.last[ID(version)]; known != nil && known.Name == "" {
		delete(h.last, ID(version))
	}
	for _, def := range c.Collections {
		if known := h.last[def.ID]; next || known == nil || known.Name == "" {
			h.last[def.ID] = def.outline()
		}
	}
}

// outline returns the part of a definition that History keeps.
func (c *Collection) outline() *Collection {
	naming := Naming{Records: c.Naming.Records, FormerNames: c.Naming.FormerNames, Predecessors: c.Naming.Predecessors, AllAliases: c.Naming.AllAliases}
	naming.Aliases, naming.Successor, naming.VersionedDeletes = c.Naming.Aliases, c.Naming.Successor, c.Naming.VersionedDeletes
	return &Collection{
		ID: c.ID, Name: c.Name, Naming: naming, Shards: c.Shards, Origin: c.Origin, Notes: c.historyNotes(),
		ChangedIn: c.ChangedIn, Properties: c.Properties, Expired: c.Expired, Imports: c.importsOutline(),
	}
}
