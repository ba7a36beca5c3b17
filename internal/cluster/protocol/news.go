package protocol

import (
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// AskNews asks what has been published since the views that a node has.
type AskNews struct {
	Owner transport.Addr
	// Heard holds the numbers that notices have named. The reply waits for them.
	Have, Heard map[catalog.ID]view.Number
}

// News is what has been published.
type News struct {
	Catalog uint64  // its version
	Shares  []Share // of the newer views
}

// Share is a query node's part of a view.
type Share struct {
	View view.View // with only that node's regions, and no deltas
	// Patch gives the rest, starting from view Since: the node's own, or the empty view 0.
	Since view.Number
	Patch *view.Patch
	// Lone says that another node has the only copy of some region.
	Lone bool
}
