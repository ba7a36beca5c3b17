package view

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/parcelbright/tidewater/internal/blob"
	"github.com/parcelbright/tidewater/internal/catalog"
)

// formatVersion is the layout of a stored view.
const formatVersion = 1

type record struct {
	Version int
	View    *View
}

// Ledger is one collection's published views. It is safe for concurrent use.
// One that is kept remembers where the end was, which makes Latest cheaper.
type Ledger struct {
	collection catalog.ID
	records    *blob.Ledger
}

// NewLedger returns the views of a collection.
func NewLedger(store blob.Store, collection catalog.ID) *Ledger {
	return &Ledger{collection, blob.NewLedger(store, collection.Folder()+"views/")}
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
	n, data, err := l.records.Latest(ctx)
	if err != nil {
		return nil, err
	}
	return l.decode(Number(n), data)
}

// Get returns view n, or blob.ErrNotFound if it is unpublished or pruned.
func (l *Ledger) Get(ctx context.Context, n Number) (*View, error) {
	if n == 0 {
		return l.decode(0, nil)
	}
	data, err := l.records.Get(ctx, uint64(n))
	if err != nil {
		return nil, err
	}
	return l.decode(n, data)
}

// Publish makes next the newest view, if prev, a published view, still is.
// Otherwise it fails with blob.ErrExists. After an error that is neither that
// nor ErrInvalid the outcome is unknown, and the same call again settles it.
func (l *Ledger) Publish(ctx context.Context, prev, next *View) error {
	if err := next.Follows(prev); err != nil {
		return err
	}
	data, err := json.Marshal(record{formatVersion, next})
	if err != nil {
		return err
	}
	return l.records.Publish(ctx, uint64(next.Number), data)
}

// Prune lets go of the views before keep.
func (l *Ledger) Prune(ctx context.Context, keep Number) error {
	return l.records.Prune(ctx, uint64(keep))
}

func (l *Ledger) decode(n Number, data []byte) (*View, error) {
	if n == 0 {
		return &View{Collection: l.collection}, nil
	}
	var r record
	switch err := json.Unmarshal(data, &r); {
	case err != nil:
		return nil, fmt.Errorf("%w: view %d of collection %d: %w", ErrInvalid, n, l.collection, err)
	case r.Version != formatVersion:
		return nil, fmt.Errorf("view %d of collection %d has version %d, and this program reads only %d", n, l.collection, r.Version, formatVersion)
	case r.View == nil || r.View.Number != n || r.View.Collection != l.collection:
		return nil, fmt.Errorf("%w: the record is not view %d of collection %d", ErrInvalid, n, l.collection)
	}
	if err := r.View.Validate(); err != nil {
		return nil, err
	}
	return r.View, nil
}
