package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// ServedRegionsMethod is a long poll from a gateway to a text node. The reply has the regions that the node serves at a view, by rising ID.
var ServedRegionsMethod = Control[AskServedRegions, []view.RegionID](KindServedRegions)

// AskServedRegions is answered once the node serves some other number of regions than Known, or after ServedRegionsWait.
type AskServedRegions struct {
	Collection catalog.ID
	Stamp      uint64
	Known      int
}

// ServedRegionsWait is the longest that a text node holds an AskServedRegions.
const ServedRegionsWait = 2 * time.Second
