package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// PruneBlock is how many versions of the catalog are pruned together. Block k begins at version k*PruneBlock.
const PruneBlock = 64

const summaryFolder = "catalog/summaries/"

// summary is what outlives a block of versions, until the horizon. Block k's is record k+1 of a ledger of its
// own, and is stored, with a spare, before any version in the block is deleted.
type summary struct {
	// Nonces lets a node that was away for any length of time detect a rollback. It has 0 for a version that was lost.
	Nonces [PruneBlock]uint64 `json:"Nonces"`
	// Collections has the last outline, for History, of each collection that was created in the block
	// or that had left the catalog by the time of the summary. Any other is in later versions too.
	Collections []*Collection `json:"Collections"`
}

// Prune deletes the whole blocks of versions before keep, though never the newest version.
// An Update that is still publishing one of them fails with failure.Unknown, so keep should not be recent.
func (l *Ledger) Prune(ctx context.Context, keep uint64) error {
	latest, err := l.Latest(ctx)
	if err != nil {
		return err
	}
	blocks := min(keep, latest.Version) / PruneBlock
	for {
		summarised, _, err := l.summaries.Latest(ctx)
		if err == nil {
			err = l.summaries.Duplicate(ctx)
		}
		if err != nil {
			return err
		}
		if summarised >= blocks {
			return l.records.Prune(ctx, blocks*PruneBlock)
		}
		if err := l.summarise(ctx, summarised, latest); err != nil {
			return err
		}
	}
}

// summarise publishes a block's summary. It fails if a rival has published a different one.
func (l *Ledger) summarise(ctx context.Context, block uint64, latest *Catalog) error {
	var s summary
	first, outlines := block*PruneBlock, map[ID]*Collection{}
	for version := max(first, 1); version < first+PruneBlock; version++ {
		c, err := l.get(ctx, version)
		switch {
		case blob.IsLost(err):
			continue
		case err != nil:
			return err
		case c.unread != nil:
			return fmt.Errorf("catalog %d was %w: %v", version, codec.ErrTooNew, c.unread)
		}
		s.Nonces[version-first] = c.nonce
		for _, def := range c.Collections {
			outlines[def.ID] = def.outline()
		}
	}
	maps.DeleteFunc(outlines, func(id ID, _ *Collection) bool { return uint64(id) < first && latest.Get(id) != nil })
	s.Collections = byID(outlines)
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return l.summaries.Publish(ctx, block+1, data)
}

func byID(collections map[ID]*Collection) []*Collection {
	return slices.SortedFunc(maps.Values(collections), func(a, b *Collection) int { return cmp.Compare(a.ID, b.ID) })
}

func (l *Ledger) get(ctx context.Context, version uint64) (*Catalog, error) {
	data, err := l.records.Get(ctx, version)
	if err != nil {
		return nil, err
	}
	return decode(version, data)
}

// recall returns a version of the catalog, or nil if it is lost. One that
// has been pruned has only its nonce, and the collections in its block's summary.
func (l *Ledger) recall(ctx context.Context, version uint64) (*Catalog, error) {
	c, err := l.get(ctx, version)
	if errors.Is(err, blob.ErrPruned) {
		c, err = l.getPruned(ctx, version)
	}
	if blob.IsLost(err) {
		return nil, nil
	}
	return c, err
}

func (l *Ledger) summary(ctx context.Context, block uint64) (s summary, err error) {
	data, err := l.summaries.Get(ctx, block+1)
	if err != nil {
		return s, err
	}
	if err := json.Unmarshal(data, &s); err != nil {
		return s, fmt.Errorf("the summary of the catalog's block %d: %w", block, err)
	}
	return s, nil
}

func (l *Ledger) getPruned(ctx context.Context, version uint64) (*Catalog, error) {
	s, err := l.summary(ctx, version/PruneBlock)
	if err != nil {
		return nil, err
	}
	c := &Catalog{Version: version, nonce: s.Nonces[version%PruneBlock]}
	if c.nonce == 0 {
		return nil, fmt.Errorf("catalog %d was lost before it was pruned: %w", version, blob.ErrNotFound)
	}
	c.Collections = slices.DeleteFunc(s.Collections, func(def *Collection) bool { return uint64(def.ID) > version })
	return c, nil
}
