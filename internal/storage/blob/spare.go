package blob

import (
	"context"
	"errors"
	"fmt"
)

// A ledger's newest record is the one object that nothing else can stand in for. To
// go back to the record before would undo whatever it said: a dropped collection would
// return, and a new one, or rows that the logs have let go of, would be lost. So it has
// a spare. That is a copy of a record that has already won, and never decides a race.

func (l *Ledger) spare(n uint64) string { return fmt.Sprintf("%s/spares/%020d", l.folder, n) }

// Duplicate stores a spare of the newest record that l has read or published, for
// readers to use if the record itself is damaged or missing.
func (l *Ledger) Duplicate(ctx context.Context) error {
	l.mu.Lock()
	n, data, spared := l.newest, l.data, l.spared
	l.mu.Unlock()
	if n == spared {
		return nil
	}
	if err := l.store.Put(ctx, l.spare(n), frame(n, data)); err != nil && !errors.Is(err, ErrExists) {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.spared = max(l.spared, n)
	return nil
}

// DuplicateNew is Duplicate for record n, which has just been published. If the store has been exchanged
// for an older copy in between, it takes the spare back, since that would hide the rollback.
func (l *Ledger) DuplicateNew(ctx context.Context, n uint64) error {
	if err := l.Duplicate(ctx); err != nil {
		return err
	}
	if found, err := l.exists(ctx, l.record(n)); err != nil || found {
		return err
	}
	l.mu.Lock()
	l.spared = 0
	l.mu.Unlock()
	return l.store.Delete(ctx, l.spare(n))
}

// readSpare returns the data of record n, whose own object is damaged or missing, as cause says.
func (l *Ledger) readSpare(ctx context.Context, n uint64, cause error) (data []byte, err error) {
	framed, err := l.store.Get(ctx, l.spare(n))
	switch {
	case err != nil && !errors.Is(err, ErrNotFound):
		return nil, err
	case err != nil && errors.Is(cause, ErrNotFound):
		return nil, cause
	case errors.Is(cause, ErrNotFound):
		cause = fmt.Errorf("%w: it is missing", ErrDamaged)
	}
	if err == nil {
		data, err = unframe(n, framed)
	}
	if err != nil {
		return nil, fmt.Errorf("%w, and its spare cannot be used (%v); put back a good copy, and do not delete it", cause, err)
	}
	return data, nil
}

// keepOneSpare duplicates the newest record, and deletes the spares before it.
func (l *Ledger) keepOneSpare(ctx context.Context, newest uint64) error {
	if err := l.Duplicate(ctx); err != nil {
		return err
	}
	spares, err := l.store.List(ctx, l.folder+"/spares/")
	for _, spare := range spares[:min(len(spares), pruneAtMost)] {
		if err == nil && spare.Name < l.spare(newest) {
			err = l.store.Delete(ctx, spare.Name)
		}
	}
	return err
}
