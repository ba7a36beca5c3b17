package blob

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// ClusterIDObject is the object that says which cluster a store belongs to.
const ClusterIDObject = "cluster-id"

// ErrWrongStore means that the store is empty or belongs to another cluster, as when
// its folder is not mounted. It does not match ErrNotFound: such a store proves nothing.
var ErrWrongStore = errors.New("the object store is not this cluster's")

// Bound is a store that is believed only while it holds one cluster's ID.
//
// It reads the ID before it changes anything, so that it leaves another cluster's store alone.
// It reads the ID again before it reports that an object is saved, or missing, or that a
// listing is complete. Once a check has failed, every request waits for one to pass.
// A read that finds its object is not checked, since a file's name is never used twice.
// A Ledger's names are the same in every cluster, but it ends each operation with a checked request.
// Provisional and SharingCheck spare a put some of its checks.
type Bound struct {
	store   Store
	cluster string
	remote  bool // it is not a folder
	// identifiesPuts says that the store itself checks the ID after each put, at the endpoint that took it.
	identifiesPuts bool

	wrong  atomic.Pointer[error]     // what the last check found, or nil if it passed
	passed atomic.Pointer[time.Time] // when a check last did
	probes probes
}

// Bind returns store, for the use of one cluster.
func Bind(store Store, cluster string) *Bound {
	_, folder := store.(dirStore)
	b := &Bound{store: store, cluster: cluster, remote: !folder, probes: probes{hung: map[string]verdict{}}}
	if s3, ok := store.(*s3Store); ok && len(s3.endpoints) > 1 {
		checked := *s3
		checked.cluster = cluster
		b.store, b.identifiesPuts = &checked, true
	}
	return b
}

// Check reads the store's ID, and fails with ErrWrongStore if it is not the cluster's.
func (b *Bound) Check(ctx context.Context) error {
	id, err := b.store.Get(ctx, ClusterIDObject)
	switch {
	case errors.Is(err, ErrNotFound):
		err = fmt.Errorf("%w: it has no object %s, which must hold %s; mount the store or put it back", ErrWrongStore, ClusterIDObject, b.cluster)
	case errors.Is(err, ErrWrongStore): // Every endpoint that was tried is wrong.
	case err != nil:
		return err
	case string(id) != b.cluster:
		err = fmt.Errorf("%w: its object %s holds %.64q instead of %s; put the right store back", ErrWrongStore, ClusterIDObject, id, b.cluster)
	default:
		b.wrong.Store(nil)
		b.passed.Store(new(time.Now()))
		return nil
	}
	b.wrong.Store(&err)
	return err
}

// Wrong returns the ErrWrongStore of the last check, or nil if that passed. It does not block.
func (b *Bound) Wrong() error {
	if err := b.wrong.Load(); err != nil {
		return *err
	}
	return nil
}

// WrongEndpoint returns the ErrWrongStore of an endpoint that is being passed over, or nil. It does not block.
func (b *Bound) WrongEndpoint() error {
	if s3, ok := b.store.(*s3Store); ok {
		for _, e := range s3.endpoints {
			if err := e.wrong.Load(); err != nil {
				return *err
			}
		}
	}
	return nil
}

type checkedLaterKey struct{}

// checkedLater marks requests whose results will not be used until a later request has been
// checked, so that an operation of several requests pays for one check.
func checkedLater(ctx context.Context) context.Context {
	return context.WithValue(ctx, checkedLaterKey{}, true)
}

// confirm returns a request's result if the store is still the cluster's.
func (b *Bound) confirm(ctx context.Context, result error) error {
	if ctx.Value(checkedLaterKey{}) == nil {
		if err := b.Check(ctx); err != nil {
			return err
		}
	}
	return result
}

// recheck fails if the store was wrong at the last check, and still is.
func (b *Bound) recheck(ctx context.Context) error {
	if b.Wrong() == nil {
		return nil
	}
	return b.Check(ctx)
}

// Put implements Store.
func (b *Bound) Put(ctx context.Context, name string, data []byte) error {
	if err := b.checkBeforePut(ctx); err != nil {
		return err
	}
	err := b.store.Put(ctx, name, data)
	if err == nil && (b.identifiesPuts || b.remote && isProvisional(ctx)) {
		return nil
	}
	if err == nil || errors.Is(err, ErrExists) {
		return b.confirm(ctx, err)
	}
	return err
}

// Get implements Store.
func (b *Bound) Get(ctx context.Context, name string) ([]byte, error) {
	if err := b.recheck(ctx); err != nil {
		return nil, err
	}
	var data []byte
	err := b.read(ctx, name, 0, func(ctx context.Context) (err error) {
		data, err = b.store.Get(ctx, name)
		return err
	})
	if errors.Is(err, ErrNotFound) {
		return nil, b.confirm(ctx, err)
	}
	return data, err
}

// ReadAt implements Store.
func (b *Bound) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	b.beginSharedCheck(ctx)
	if err := b.recheck(ctx); err != nil {
		return err
	}
	err := b.read(ctx, name, offset, func(ctx context.Context) error { return b.store.ReadAt(ctx, name, p, offset) })
	if errors.Is(err, ErrNotFound) {
		return b.confirm(ctx, err)
	}
	return err
}

// List implements Store.
func (b *Bound) List(ctx context.Context, folder string) ([]Object, error) {
	if err := b.recheck(ctx); err != nil {
		return nil, err
	}
	objects, err := b.store.List(ctx, folder)
	if err == nil {
		err = b.confirm(ctx, nil)
	}
	if err != nil {
		return nil, err
	}
	return objects, nil
}

// Delete implements Store.
func (b *Bound) Delete(ctx context.Context, name string) error {
	if err := b.Check(ctx); err != nil {
		return err
	}
	return b.store.Delete(ctx, name)
}
