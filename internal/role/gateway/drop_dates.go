package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// dateDropsWait bounds a purge's dateDrops, since the next purge tries again.
	dateDropsWait = 2 * time.Second
	// iteratorDateDropsWait bounds an iterator's, which nothing replaces. It outlasts a change of the catalog on a slow store.
	iteratorDateDropsWait = time.Minute
)

// DateDrops is dateDrops for the first page of an iterator, whose snapshot must follow the dates. Its callers share the work.
func (g *Gateway) DateDrops(ctx context.Context, id catalog.ID) error {
	for g.withUndatedDrops(id) != nil {
		err := g.shareWork(ctx, "date drops "+id.Folder(), func(ctx context.Context) error {
			return g.dateDrops(context.WithoutCancel(ctx), id, iteratorDateDropsWait)
		})
		if errors.Is(err, errOvertaken) {
			err = g.Refresh(ctx)
		}
		if err != nil {
			return failure.Unavailable.Errorf("an iterator cannot begin until the drop of a partition has been recorded: %v", err)
		}
	}
	return nil
}

// withUndatedDrops returns a collection's definition if it has drops that can be given dates, or else nil.
func (g *Gateway) withUndatedDrops(id catalog.ID) *catalog.Collection {
	current := g.State.Catalog()
	def := current.Get(id)
	if def == nil || def.Dropping() || len(def.UndatedDrops()) == 0 || !current.Allows(compat.Attributed) {
		return nil
	}
	return def
}

// dateDrops gives each newly dropped partition a time in the logs from which no snapshot has shown its rows.
// That time must follow the fence: until then they may show, and a row may leave the partition in time.
func (g *Gateway) dateDrops(ctx context.Context, id catalog.ID, timeout time.Duration) error {
	def := g.withUndatedDrops(id)
	if def == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := g.Fence(ctx, def); err != nil {
		return err
	}
	hidden, err := g.Write(Decoded(ctx, "", def), id, Mutation{Confirm: true})
	if err != nil {
		return err
	}
	err = g.change(ctx, func(c *catalog.Catalog) error {
		dated := c.Get(id)
		if dated == nil || dated.Dropping() {
			return errOvertaken
		}
		fenced := slices.DeleteFunc(dated.UndatedDrops(), func(p int64) bool { return !slices.Contains(def.DroppedPartitions, p) })
		if len(fenced) == 0 {
			return errOvertaken
		}
		for _, p := range fenced {
			dated.DatePartitionDrop(p, hidden)
		}
		dated.Epoch++ // ChangedIn stays, since no late call can undo this.
		return nil
	})
	if err != nil {
		return err
	}
	return g.fenceChanged(ctx, id)
}
