package catalog

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Every node reads the whole catalog, so it lists few drops.
const maxDrops = 256

// Drop records that something was dropped, so that a repetition of the call can be recognised.
type Drop struct {
	Name    string `json:"Name,omitempty"`
	Version uint64 `json:"Version,omitempty"` // of the catalog that recorded it
	Call    uint64 `json:"Call,omitempty"`    // an idempotency key, if the client gave one
	Key     string `json:"Key,omitempty"`     // the name of the collection's key, if there was a collection
	// KeyType is the type of that key. It needs compat.Stamped.
	KeyType schema.Type `json:"KeyType,omitempty"`
	// LapsedSuccessor is no longer used. Stored catalogs may have it.
	LapsedSuccessor GlobalID `json:"LapsedSuccessor,omitempty"`
}

// RecordDrop adds a call to the Drops of a catalog that is being edited. If there are too many, it forgets the oldest.
func (c *Catalog) RecordDrop(name string, call uint64) {
	var key string
	var keyType schema.Type
	if def := c.Resolve(name); def != nil {
		key = def.Schema.Key.Name
		if c.Allows(compat.Stamped) {
			keyType = def.Schema.Key.Type
		}
	}
	c.Drops = slices.DeleteFunc(c.Drops, func(d Drop) bool { return d.Name == name && d.Call == call && (d.Key == key || d.Key == "") })
	for len(c.Drops) >= maxDrops {
		c.ForgottenDrops, c.Drops = max(c.ForgottenDrops, c.Drops[0].Version, 1), c.Drops[1:]
	}
	c.Drops = append(c.Drops, Drop{Name: name, Version: c.Version, Call: call, Key: key, KeyType: keyType})
}

// KeyTypeOf returns the type of key of the collection that has a name, or last had it, if that is known.
func (c *Catalog) KeyTypeOf(name string) (_ schema.Type, known bool) {
	if def := c.Resolve(name); def != nil {
		return def.Schema.Key.Type, true
	}
	for _, d := range slices.Backward(c.Drops) {
		if d.Name == name && d.Key != "" {
			return d.KeyType, d.KeyType != 0
		}
	}
	return 0, false
}

// FormerKeys returns what belongs in the FormerKeys of a collection that is being created.
func (c *Catalog) FormerKeys(def *Collection) (keys []string) {
	for _, d := range c.DropsOf(def.Name) {
		if d.Key != "" && d.Key != def.Schema.Key.Name && !slices.Contains(keys, d.Key) {
			keys = append(keys, d.Key)
		}
	}
	return keys
}

// DropsOf returns the drops that a name may have had. Any of the forgotten ones may have
// been of this name, so one more, with no Name or Call, stands for those.
func (c *Catalog) DropsOf(name string) []Drop {
	drops := slices.DeleteFunc(slices.Clone(c.Drops), func(d Drop) bool { return d.Name != name })
	if c.ForgottenDrops != 0 {
		drops = slices.Insert(drops, 0, Drop{Version: c.ForgottenDrops})
	}
	return drops
}
