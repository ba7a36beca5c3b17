package protocol

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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

// RecordDrop asks a replica to store a dropped shard's unsealed deletes in its leader's stead. It is safe to repeat.
type RecordDrop struct {
	Shard   catalog.ShardID
	Through hlc.Timestamp // at or after the entry that committed the drop; the replica must have applied this much
}
