package serving

import (
	"context"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Before a count can be answered, the gateway must have indexed every unsealed key, and each query node
// that it asks must have looked them all up. Reads do that as they go, which is too late when a bulk
// delete has added millions since the last one. So while many deletes are unsealed, the gateway
// has the work done in the background, and a read is left with only the latest keys.

const (
	// prefetchAbove is the memory of 65,536 integer keys, which a read deals with in about 20 ms.
	prefetchAbove = 2 << 20
	// churnUpTo is that of a million. Up to there, deletes do not count if as many rows were written beside them.
	churnUpTo = 16 * prefetchAbove
	// prefetchEvery is the pause between looks at the mirrors.
	prefetchEvery = 50 * time.Millisecond
	// prefetchTimeout ends one turn. A query node keeps what it has learnt by then.
	prefetchTimeout = 500 * time.Millisecond
)

// keepPrefetchingMasks does that work until ctx ends. After each turn it waits as long again for each
// other replica, so that on average a query node is working for no more than one of them.
func (h *Host) keepPrefetchingMasks(ctx context.Context) {
	for wait.Sleep(ctx, prefetchEvery) == nil {
		if !h.HasReplica() {
			_ = wait.Sleep(ctx, prefetchTimeout) // It has no mirrors to look at.
		}
		for _, c := range *h.open.Load() {
			if c.logs == nil || c.logs.Idle() {
				continue
			}
			began := time.Now()
			if c.prefetchMask(ctx) {
				_ = wait.Sleep(ctx, max(prefetchEvery, time.Since(began))*time.Duration(len(h.otherReplicas())))
			}
		}
	}
}

// prefetchMask takes one turn if the collection has many unsealed deletes, and reports whether it did.
func (c *Collection) prefetchMask(ctx context.Context) bool {
	defer c.RecoverPanic("prefetching a mask", nil)
	views, mirrors := c.views(), c.mirrors()
	if !inBulkDelete(mirrors, c.Def().Schema.Dim) || len(views) == 0 || c.crashed.Load() != nil {
		return false
	}
	v := views[0]
	hidden := c.replica.Exclude(readreplica.NewMask(shardclient.Snapshot{Time: hlc.Max, Shards: mirrors}, v.Frontier))
	defer hidden.Release()

	ctx, cancel := context.WithTimeout(ctx, prefetchTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	if len(hidden.Masked) > 0 {
		// A count of no regions has a node fetch the keys, and do nothing else. It goes to every
		// owner, since any of them may be asked next. If it fails, that read does the work.
		request := read.Count(nil)
		request.Visibility = hidden.Visibility
		body := codec.Marshal(&protocol.ReadSealed{Collection: v.Collection, Stamp: v.Stamp, Request: request})
		for _, owner := range v.Owners() {
			calls.Go(func() { _, _ = c.host.Net.Call(ctx, owner, transport.Bulk, protocol.KindReadSealed, body) })
		}
	}
	for _, mirror := range mirrors {
		mirror.IndexKeys()
	}
	return true
}

// inBulkDelete reports whether some mirrors have many more deletes than steady churn explains. At 60,000 deletes a second
// over 65,536 are always unsealed, and looking them all up for every replica and view would be constant work that no count may use.
func inBulkDelete(mirrors []*growing.Segment, dim int) bool {
	bytes, deletes := 0, 0
	for _, mirror := range mirrors {
		bytes, deletes = bytes+mirror.Size(), deletes+mirror.DeleteMemory()
	}
	const keyMemory, leastRowBytes = prefetchAbove >> 16, 512
	rows := max(bytes-deletes, 0) / max(4*dim, leastRowBytes)
	return deletes >= min(prefetchAbove+rows*keyMemory, churnUpTo)
}
