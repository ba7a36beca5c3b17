package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// These are the kinds of LodgeFilterMethod and StoreFiltersMethod.
const (
	KindLodgeFilter  transport.Kind = 87
	KindStoreFilters transport.Kind = 88
)

// Both methods are from a gateway to a stream node. They are safe to repeat, and need compat.Attributed.
var (
	// LodgeFilterMethod has the node keep a delete's filter on its disk until the object store has taken it.
	LodgeFilterMethod = Control[LodgedFilter, struct{}](KindLodgeFilter)
	// StoreFiltersMethod returns once the store has all that were lodged with the node.
	StoreFiltersMethod = Control[struct{}, struct{}](KindStoreFilters)
)

// LodgedFilter is a filter on its way to a folder of takedown.Filters.
type LodgedFilter struct {
	Folder string
	Filter takedown.Filter
}
