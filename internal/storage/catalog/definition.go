package catalog

import (
	"time"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// Index is an index that a client asked for. Tidewater indexes every vector in its own way,
// so on the vector field only the metric and the type FLAT change what it does.
type Index struct {
	// Field is the name of a field, or of a member of the dynamic field.
	Field  string            `json:"Field"`
	Params map[string]string `json:"Params"`
	// Nested is the JSON object in which the client gave some of the Params, if it did. It needs compat.Attributed.
	Nested string `json:"Nested,omitempty"`
}

// Properties are the settings of a collection that clients can alter.
type Properties struct {
	// DeletesAreBans makes every delete a ban.
	DeletesAreBans bool `json:"DeletesAreBans,omitempty"`
	TTL            TTL  `json:"TTL,omitzero"`
	// ChangeRetentionSeconds, unless zero, turns the change feed on. It needs compat.Retained.
	ChangeRetentionSeconds int64 `json:"ChangeRetentionSeconds,omitempty"`
	Quota                  Quota `json:"Quota,omitzero"`
}

// Removal is a kind of call that takes something from a collection, and that a late retry must neither repeat nor undo.
type Removal string

// The removals. Their names are stored.
const (
	Release         Removal = "last_release"
	IndexDrop       Removal = "last_index_drop"
	IndexChange     Removal = "last_index_change" // It needs compat.Fenced.
	PartitionDrop   Removal = "last_partition_drop"
	FieldChange     Removal = "last_field_change"
	PropertyChange  Removal = "last_property_change"
	TTLChange       Removal = "last_ttl_change"
	BanPropertyDrop Removal = "last_ban_property_drop"
)

// IndexedFields names the fields whose scalar indexes are made before a filter needs them.
// That spares a field's first searches a scan: on a busy cluster of 11M rows, a filter that one row in 10,007
// passed took 263 and 1,063 ms before its index was made, and 5 to 7 ms after. Only those that partitions and expiry use are named by default, since each
// takes 33 bytes a row and copy at 128 dimensions. Create an index on each field that you filter by. See
// journal/search/filter-layout.md.
func (c *Collection) IndexedFields() (names []string) {
	expiry, _ := c.Properties.TTL.cutoff(time.Time{})
	for _, attr := range c.Schema.Attrs {
		if attr.Name == schema.PartitionField || attr.Name == c.PartitionKey.Field || attr.Name == c.ClusteringKey || attr.Name == expiry {
			names = append(names, attr.Name)
			continue
		}
		for _, index := range c.Indexes {
			if index.Field == attr.Name {
				names = append(names, attr.Name)
				break
			}
		}
	}
	return names
}
