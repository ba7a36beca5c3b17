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
	if def == nil || len(def.UndatedDrops()) == 0 || !current.Allows(compat.Fenced) {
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
	return g.Alter(ctx, def.Name, func(c *catalog.Collection) error {
		fenced := slices.DeleteFunc(c.UndatedDrops(), func(p int64) bool { return !slices.Contains(def.DroppedPartitions, p) })
		if c.ID != id || len(fenced) == 0 {
			return errOvertaken
		}
		for _, p := range fenced {
			c.DatePartitionDrop(p, hidden)
		}
		c.Epoch++
		return nil
	})
}
