package query

import (
	"context"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/query/sealed"
)

const (
	// changedKeysTimeout is how long a gateway has to send one page of keys, which is a megabyte at most.
	changedKeysTimeout = 5 * time.Second
	// mirrorsAtOnce is how many shards' changes one read fetches at a time.
	mirrorsAtOnce = 4
)

// fetchChanges asks a read's gateway for the unsealed changes that the read names. The read holds
// no slot in its class meanwhile, so a slow gateway delays only its own reads.
func (r *reads) fetchChanges(ctx context.Context, t *task, lacking *sealed.LacksChanges) error {
	group, fetching := panics.WithContext(ctx)
	group.SetLimit(mirrorsAtOnce)
	fetch := func(ask protocol.AskChangedKeys) (page protocol.ChangedKeys, err error) {
		call, cancel := context.WithTimeout(fetching, changedKeysTimeout)
		defer cancel()
		return protocol.ChangedKeysMethod.Call(call, r.net, t.request.From, ask)
	}
	for _, changes := range lacking.Changes {
		group.Go(func() (err error) {
			defer r.panics.Recover("", "looking up unsealed changes", &err)
			return t.view.Snapshot.Learn(fetching, changes, fetch)
		})
	}
	err := group.Wait()
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return failure.Unavailable.Errorf("fetching the unsealed changes from %s: %v", t.request.From, err)
}
