package protocol

import (
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// AskNews asks what has been published since the views that a node has.
type AskNews struct {
	Owner transport.Addr
	// Heard holds the numbers that notices have named. The reply waits for them.
	Have, Heard map[catalog.ID]view.Number
}

// News is what has been published.
type News struct {
	Catalog uint64 // its version
	// Shares are the newer views, with only the ID and file of other nodes' regions.
	Shares []*view.View
}
