package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
)

// FenceTimeout leaves room for an election, a whole lease and a write to the object store.
const FenceTimeout = 6 * time.Second

// Fence asks a shard's leader to commit an epoch that the catalog has published. The leader
// replies when every gateway has learned the epoch or has lost its lease. For catalog.DropEpoch
// it first puts the shard's unsealed deletes in the record of takedowns. It is safe to repeat.
type Fence struct {
	Shard catalog.ShardID
	Epoch catalog.Epoch
}
