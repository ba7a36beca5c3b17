package view

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxSteps is how far behind a reader may be and still catch up view by view.
	// Each step is a few reads in turn, so beyond this the whole view is quicker.
	maxSteps = 8
	// remembered views cover a job that names one just as the next few are published.
	remembered = 3
)

// Ledger is one collection's published views. It is safe for concurrent use.
// One that is kept remembers the last few that it read, and then reads only what has changed.
type Ledger struct {
	collection catalog.ID
	records    *blob.Ledger

	mu     sync.Mutex // guards recent
	recent []*View    // newest first
}

// NewLedger returns the views of a collection.
func NewLedger(store blob.Store, collection catalog.ID) *Ledger {
	return &Ledger{collection: collection, records: blob.NewLedger(store, collection.Folder()+"views/")}
}

// Latest returns a collection's newest view, for a caller that keeps no Ledger.
func Latest(ctx context.Context, store blob.Store, collection catalog.ID) (*View, error) {
	return NewLedger(store, collection).Latest(ctx)
}

// Get returns one of a collection's views, for a caller that keeps no Ledger.
func Get(ctx context.Context, store blob.Store, collection catalog.ID, n Number) (*View, error) {
	return NewLedger(store, collection).Get(ctx, n)
}

// Latest returns the newest view, which is view 0 if none has been published.
func (l *Ledger) Latest(ctx context.Context) (*View, error) {
	if known := l.newestUpTo(^Number(0)); known != nil {
		n, err := l.records.End(ctx, uint64(known.Number))
		if err != nil {
			return nil, err
		}
		if v := l.walk(ctx, Number(n)); v != nil {
			return v, nil
		}
	}
	n, data, err := l.records.Latest(ctx)
	if err != nil {
		return nil, err
	}
	return l.remember(l.decode(Number(n), data))
}

// Get returns view n, or blob.ErrNotFound if it is unpublished, or pruned and forgotten.
func (l *Ledger) Get(ctx context.Context, n Number) (*View, error) {
	if n == 0 {
		return l.decode(0, nil)
	}
	if v := l.walk(ctx, n); v != nil {
		return v, nil
	}
	data, err := l.records.Get(ctx, uint64(n))
	if err != nil {
		return nil, err
	}
	return l.remember(l.decode(n, data))
}

// walk reaches view n from a remembered one. If anything is amiss it returns nil,
// and reading the whole record will mend or explain it.
func (l *Ledger) walk(ctx context.Context, n Number) *View {
	v := l.newestUpTo(n)
	if v == nil || n-v.Number > maxSteps {
		return nil
	}
	for steps := n - v.Number; steps > 0 && v != nil; steps-- {
		v, _ = l.remember(l.readStep(ctx, v))
	}
	return v
}

func (l *Ledger) newestUpTo(n Number) *View {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, v := range l.recent {
		if v.Number <= n {
			return v
		}
	}
	return nil
}

// Object returns the name under which view n is stored. It has the whole view.
func (l *Ledger) Object(n Number) string { return l.records.Object(uint64(n)) }

// Learn takes a published view that was read elsewhere, so that later reads start from it.
func (l *Ledger) Learn(v *View) { _, _ = l.remember(v, nil) }

// remember passes on the result of a read.
func (l *Ledger) remember(v *View, err error) (*View, error) {
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	i, known := slices.BinarySearchFunc(l.recent, v.Number, func(v *View, n Number) int { return cmp.Compare(n, v.Number) })
	if !known {
		l.recent = slices.Insert(l.recent, i, v)
		l.recent = slices.Delete(l.recent, min(remembered, len(l.recent)), len(l.recent))
	}
	return v, nil
}

// Publish makes next the newest view, if prev, a published view, still is.
// Otherwise it fails with blob.ErrExists. After an error that is neither that
// nor ErrInvalid the outcome is unknown, and the same call again settles it.
func (l *Ledger) Publish(ctx context.Context, prev, next *View) error {
	if err := l.Commit(ctx, prev, next, func() error { return nil }); err != nil {
		return err
	}
	l.AddSpare(ctx, next.Number)
	return nil
}

// Commit is the part of Publish after which the view stands. It stores nothing if a precondition fails.
func (l *Ledger) Commit(ctx context.Context, prev, next *View, precondition func() error) error {
	if err := next.Follows(prev); err != nil {
		return err
	}
	return l.records.PublishIf(ctx, uint64(next.Number), encodeRecord(prev, next), precondition)
}

// AddSpare is the rest of Publish. If it fails, the view stands without a spare, and Prune tries again.
func (l *Ledger) AddSpare(ctx context.Context, n Number) { _ = l.records.DuplicateNew(ctx, uint64(n)) }

// Verify fails with blob.ErrRolledBack if the store no longer has the newest view known to be published: n, or a later one.
func (l *Ledger) Verify(ctx context.Context, n Number) error { return l.records.Verify(ctx, uint64(n)) }

// Prune lets go of the views before keep.
func (l *Ledger) Prune(ctx context.Context, keep Number) error {
	return l.records.Prune(ctx, uint64(keep))
}
