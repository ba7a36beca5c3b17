package admission

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// ErrReplicasBusy refuses a call for which the read replicas have no processor time.
var ErrReplicasBusy = failure.Overloaded.Errorf("the read replicas have more searches waiting than they can answer; retry later, or give the stream nodes more cores")

// FinishWorkers returns how many searches a read replica finishes at once for other nodes' gateways.
// It leaves a quarter of the cores to the logs in the same process, which every write and every snapshot needs.
func FinishWorkers() int { return max(1, 3*cpu.Cores()/4) }

// NewFinishQueue returns a queue for such searches, with so many slots for each of the FinishWorkers.
func NewFinishQueue(slotsPerWorker int) *Queue {
	policy := *searchPolicy()
	policy.name, policy.slots = "finishes", slotsPerWorker*FinishWorkers()
	policy.refusal, policy.delay = ErrReplicasBusy, nil // The gateways refuse sooner, before the query nodes have worked in vain.
	return &Queue{policy: policy}
}

const (
	// minReplicaSearches of one collection may always be under way.
	minReplicaSearches = 4
	// replicaLimitStep is what each answered search adds to the limit, and so the share that the replicas go on refusing.
	replicaLimitStep = 1.0 / 16
)

// ReplicaLimit is the Limiter for the processors of a stateless gateway's read replicas, whose run queues it cannot see.
// Once they refuse a search, it limits those under way, so that the excess is refused before it has cost
// the query nodes and each replica anything. Inserts are then rationed, because every unsealed row adds to the
// cost of every search. Searches that only wait, as in a failover, never close it. The zero value is wide open.
type ReplicaLimit struct {
	mu       sync.Mutex // guards the fields below
	searches int        // under way
	limit    float64    // on those, while it applies
	refused  time.Time  // when a search last was, here or by a replica
	heard    time.Time  // when a replica last answered or refused one
	rows     float64    // as in Limiter
}

// applies reports whether the overload goes on. If the replicas neither answer nor refuse, it has become an outage.
func (l *ReplicaLimit) applies(now time.Time) bool {
	return now.Sub(l.refused) < cooldown && now.Sub(l.heard) < cooldown
}

// Enter lets a search in or refuses it, unless its Claim is within its share. The caller ends one that was let in with Leave.
func (l *ReplicaLimit) Enter(ctx context.Context, now time.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.applies(now) && l.searches >= int(l.limit) && !claimOf(ctx).isWithinShare(Read, l.limit) {
		l.refused = now
		return ErrReplicasBusy
	}
	l.searches++
	return nil
}

// Leave is given the outcome of a search.
func (l *ReplicaLimit) Leave(now time.Time, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err == nil:
		l.heard = now
		l.limit += replicaLimitStep
		l.rows = min(l.rows+rowsPerRead, maxRowTokens)
	case errors.Is(err, ErrReplicasBusy):
		if !l.applies(now) {
			l.limit, l.rows = float64(l.searches), 0
		}
		l.heard, l.refused = now, now
		l.limit = max(min(l.limit, float64(l.searches))-1, minReplicaSearches)
	}
	l.searches--
}

// Insert lets some rows in or refuses them.
func (l *ReplicaLimit) Insert(now time.Time, rows int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now.Sub(l.refused) >= rationing {
		return nil
	}
	if l.rows <= 0 {
		return ErrReplicasBusy
	}
	l.rows -= float64(rows)
	return nil
}
