package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// dateDropsWait bounds dateDrops, since the next purge tries again.
const dateDropsWait = 2 * time.Second

// dateDrops gives each newly dropped partition a time in the logs from which no snapshot has shown its rows.
// That time must follow the fence: until then they may show, and a row may leave the partition in time.
func (g *Gateway) dateDrops(ctx context.Context, id catalog.ID) error {
	current := g.State.Catalog()
	def := current.Get(id)
	if def == nil || len(def.UndatedDrops()) == 0 || !current.Allows(compat.Attributed) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, dateDropsWait)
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
