package blob

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"
)

// A busy ledger would gain hundreds of tombstones a day for ever. Blocks are pruned in order, so the newest tombstone implies
// the others, and they are deleted once it has stood for tombstoneLife. Only a listing finds it, though, and that costs
// a dozen reads. So a reader lists once in floorLife, and meanwhile looks for a block's own tombstone, which
// cannot have come and gone in that time. A publisher always lists, so that it needs a clock only to time that listing.

const (
	floorLife, tombstoneLife = time.Minute, 2 * time.Minute
	// The tombstones of numbers below alwaysMarked stay, so that a ledger which is seldom written is never listed for them.
	alwaysMarked = 4 * pruneBlock
)

// sighting says that a listing showed every number below a bound to be pruned.
type sighting struct {
	below uint64
	at    time.Time
}

// olderThan also asks the wall clock, since the monotonic one stops while a machine is suspended.
func (s sighting) olderThan(age time.Duration) bool {
	return time.Since(s.at) >= age || time.Since(s.at.Round(0)) >= age
}

func (l *Ledger) tombstone(n uint64) string {
	return fmt.Sprintf("%s/pruned/%020d", l.folder, n-n%pruneBlock)
}

// checkUnpruned is the last step of every operation. Since it finds nothing as a rule,
// it is also where a Bound store checks that all the answers came from the right store.
func (l *Ledger) checkUnpruned(ctx context.Context, n uint64) error {
	return l.checkUnprunedWithin(ctx, n, floorLife)
}

// checkUnprunedWithin is checkUnpruned, relying on no listing that is older than maxAge.
func (l *Ledger) checkUnprunedWithin(ctx context.Context, n uint64, maxAge time.Duration) error {
	pruned, err := l.isPruned(ctx, n, maxAge)
	if pruned {
		return fmt.Errorf("%w: %s", ErrPruned, l.record(n))
	}
	return err
}

func (l *Ledger) isPruned(ctx context.Context, n uint64, maxAge time.Duration) (bool, error) {
	l.mu.Lock()
	floor := l.floor
	l.mu.Unlock()
	oneReadTells := func() bool { return n < alwaysMarked || !floor.olderThan(maxAge) }
	if oneReadTells() {
		_, err := l.store.Get(ctx, l.tombstone(n))
		if !errors.Is(err, ErrNotFound) {
			return err == nil, err
		}
		if oneReadTells() { // The read may have taken long.
			return n < floor.below, nil
		}
	}
	_, below, err := l.listTombstones(ctx)
	return n < below, err
}

// listTombstones returns them, and the number below which all are pruned.
func (l *Ledger) listTombstones(ctx context.Context) (tombstones []Object, below uint64, err error) {
	// A listing is not atomic. One that was held up may lack both the tombstones that have gone and those that replaced them.
	var listing sighting
	for listing.olderThan(floorLife) {
		listing.at = time.Now()
		tombstones, err = l.store.List(ctx, l.folder+"/pruned/")
		if err != nil {
			return nil, 0, err
		}
	}
	for _, tombstone := range tombstones {
		if n, err := strconv.ParseUint(path.Base(tombstone.Name), 10, 64); err == nil {
			below = max(below, n+pruneBlock)
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = sighting{below, listing.at}
	return tombstones, below, nil
}

// pruneTombstones deletes those that come before one which l saw tombstoneLife ago.
func (l *Ledger) pruneTombstones(ctx context.Context) error {
	l.mu.Lock()
	settled := l.settled
	l.mu.Unlock()
	if time.Since(settled.at) < tombstoneLife {
		return nil
	}
	tombstones, below, err := l.listTombstones(ctx)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.settled = sighting{below, time.Now()}
	l.mu.Unlock()
	first, end := l.tombstone(alwaysMarked), l.tombstone(max(min(settled.below, below), 1)-1)
	return DeleteAll(ctx, l.store, slices.DeleteFunc(tombstones, func(t Object) bool { return t.Name < first || t.Name >= end }))
}
