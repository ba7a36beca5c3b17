package catalog

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/hlc"
)

// Every node reads the whole catalog, so it lists few drops, and for only twice as long as any SDK retries one.
const maxDrops, dropLife = 256, 10 * time.Minute

// Drop records that something was dropped, so that a repetition of the call can be recognised.
type Drop struct {
	Name string
	Time hlc.Timestamp // by a gateway's wall clock
	Call uint64        `json:",omitempty"` // an idempotency key, if the client gave one
}

// RecordDrop adds to Drops, and forgets those that are too old or too many.
func (c *Catalog) RecordDrop(drop Drop) {
	c.Drops = slices.DeleteFunc(c.Drops, func(d Drop) bool {
		return d.Name == drop.Name && d.Call == drop.Call || d.Time.Add(dropLife) < drop.Time
	})
	c.Drops = append(c.Drops[max(0, len(c.Drops)+1-maxDrops):], drop)
}

// DropsOf returns the recorded drops of a name.
func (c *Catalog) DropsOf(name string) []Drop {
	return slices.DeleteFunc(slices.Clone(c.Drops), func(d Drop) bool { return d.Name != name })
}
