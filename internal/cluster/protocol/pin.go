package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// SnapshotPin names the snapshot of a query iterator. Every gateway keeps it readable, because
// the iterator's next page may go to any of them.
type SnapshotPin struct {
	Collection catalog.ID
	Snapshot   hlc.Timestamp
	// Finished says, in a renewal, that the iterator has had its last page.
	Finished bool
}

// KeepViews asks a query node to go on serving some views for ViewLease, even though newer
// ones have replaced them. The node may drop them sooner if they take too much memory.
type KeepViews struct {
	Collection catalog.ID
	Stamps     []uint64
}

// ViewLease is how long one KeepViews lasts. Gateways renew it several times as often, so it is
// also how soon a view is freed once its readers have left or their gateway has died.
const ViewLease = 10 * time.Second
