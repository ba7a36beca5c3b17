package blob

import (
	"context"
	"errors"
	"fmt"
	"path"
	"strconv"

	"golang.org/x/sync/errgroup"
)

// A record that is missing looks like the end of its ledger. To take it for the end would
// turn back time, and let its number be won twice. So a Ledger also looks for what a missing
// record leaves behind: its spare, and the records after it. That evidence only ever moves the end forward.

// ErrRolledBack means that a record which was once read or published is gone, and so is its spare.
var ErrRolledBack = errors.New("the object store has lost a record, or was rolled back")

// verifyEvery is how many searches for a ledger's end go by before one is verified. Every node
// makes one each 1.5 s for each collection, and verifying doubles its requests. Publish always verifies.
const verifyEvery = 8

// highestListed returns the highest number among the records and their spares, or 0.
func (l *Ledger) highestListed(ctx context.Context) (highest uint64, err error) {
	for _, folder := range []string{"/spares/", "/records/"} {
		objects, err := l.store.List(ctx, l.folder+folder)
		if err != nil {
			return 0, err
		}
		for _, object := range objects {
			if n, err := strconv.ParseUint(path.Base(object.Name), 10, 64); err == nil {
				highest = max(highest, n)
			}
		}
	}
	return highest, nil
}

// verifyEnd looks on both sides of a supposed last record. It returns a higher number if there is
// evidence that one was published, whatever has become of record last+1, and otherwise last.
// It fails with ErrRolledBack if record last has gone.
func (l *Ledger) verifyEnd(ctx context.Context, last uint64) (uint64, error) {
	var hasLast, hasNextSpare, hasLater bool
	var probes errgroup.Group
	probe := func(found *bool, name string) {
		probes.Go(func() (err error) {
			*found, err = l.exists(ctx, name)
			return err
		})
	}
	if last > 0 {
		probes.Go(func() (err error) {
			hasLast, err = l.hasRecord(ctx, last)
			return err
		})
	}
	probe(&hasNextSpare, l.spare(last+1))
	probe(&hasLater, l.record(last+2))
	switch err := probes.Wait(); {
	case err != nil:
		return 0, err
	case hasLater:
		return last + 2, nil
	case hasNextSpare:
		return last + 1, nil
	case hasLast || last == 0:
		return last, nil
	}
	if spared, err := l.exists(ctx, l.spare(last)); err != nil || spared {
		return last, err
	}
	if err := l.checkUnprunedWithin(ctx, last, 0); errors.Is(err, ErrPruned) {
		return last, nil
	} else if err != nil {
		return 0, err
	}
	return 0, fmt.Errorf("%w: %s is missing; put it back, or put back the current store", ErrRolledBack, l.record(last))
}

// Verify fails with ErrRolledBack if the store no longer has the newest record known to be published: n, or a later one.
func (l *Ledger) Verify(ctx context.Context, n uint64) error {
	l.mu.Lock()
	n = max(n, l.newest, l.end)
	l.mu.Unlock()
	_, err := l.verifyEnd(ctx, n)
	return err
}

// hasRecord is exists for record n. A store may also fail to read a name that it
// does not have, so an unreadable record counts only if it has a spare.
func (l *Ledger) hasRecord(ctx context.Context, n uint64) (bool, error) {
	found, err := l.exists(ctx, l.record(n))
	if errors.Is(err, ErrUnreadable) {
		if spared, _ := l.exists(ctx, l.spare(n)); spared {
			return true, nil
		}
	}
	return found, err
}

// exists reports whether an object is there, even a damaged one. Only a later call
// of checkUnpruned shows that the answer came from the right store.
func (l *Ledger) exists(ctx context.Context, name string) (bool, error) {
	ctx = checkedLater(ctx)
	err := l.store.ReadAt(ctx, name, make([]byte, 1), 0)
	if err != nil && !errors.Is(err, ErrNotFound) {
		_, err = l.store.Get(ctx, name) // it may have been cut down to nothing
	}
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
