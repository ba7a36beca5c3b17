package shard

import (
	"slices"

	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// The catalog is in the object store, and a gateway's copy of it can be any age. So the log
// also holds the collection's epoch, and tells it to the gateways in every reply and piece of the replication stream. A
// gateway does not answer from a definition that is older than an epoch it has been told.
// An entry that raises the epoch waits for the lease holders exactly as a delete does.

// fence is a caller that waits until no gateway can be unaware of an epoch.
type fence func(ok bool)

// RaiseEpoch says that the catalog has published an epoch. Whenever this replica leads and
// the log has a lower one, it proposes it. That finishes a change whose author died half way.
func (r *Replica) RaiseEpoch(epoch catalog.Epoch) {
	r.publishedEpoch = max(r.publishedEpoch, epoch)
}

// Fence commits an epoch that the catalog has published. It calls done once, with true when
// every gateway has applied the entry or has lost its lease. False means that this replica
// does not lead or could not finish, and that the caller should try again.
func (r *Replica) Fence(epoch catalog.Epoch, done func(ok bool)) {
	r.Wake()
	r.RaiseEpoch(epoch)
	if r.leader == nil {
		done(false)
		return
	}
	r.leader.fences = append(r.leader.fences, done)
}

// dropping reports whether the collection is being dropped, in which case no write may apply.
func (r *Replica) dropping() bool { return max(r.epoch, r.publishedEpoch) == catalog.DropEpoch }

// needsFence reports whether the epoch alone calls for another entry.
func (l *leader) needsFence() bool { return len(l.fences) > 0 || l.publishedEpoch > l.proposedEpoch }

// abandonFences fails every fence of a leader that is stepping down.
func (l *leader) abandonFences() {
	pending := slices.Clip(l.fences)
	for _, p := range l.proposals {
		pending = append(pending, p.fences...)
	}
	for _, t := range l.takedowns {
		pending = append(pending, t.fences...)
	}
	endFences(pending, false)
}

func endFences(fences []fence, ok bool) {
	for _, done := range fences {
		done(ok)
	}
}
