package blob

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

// mountPoint is a store whose contents can be exchanged, as a folder's are when it is unmounted.
type mountPoint struct {
	Store
	beforePut func()
}

func (m *mountPoint) Put(ctx context.Context, name string, data []byte) error {
	if m.beforePut != nil {
		m.beforePut()
	}
	return m.Store.Put(ctx, name, data)
}

func storeOf(t *testing.T, cluster string) Store {
	store := NewMemory()
	must(t, store.Put(t.Context(), ClusterIDObject, []byte(cluster)))
	return store
}

func TestBoundStoreBelievesNothingOfAnEmptyOrForeignOne(t *testing.T) {
	foreign := storeOf(t, "theirs")
	publishThrough(t, NewLedger(foreign, "v/"), 5)
	requests := map[string]func(context.Context, Store, *Ledger) error{
		"put":     func(ctx context.Context, s Store, _ *Ledger) error { return s.Put(ctx, "new", nil) },
		"get":     func(ctx context.Context, s Store, _ *Ledger) error { _, err := s.Get(ctx, "a"); return err },
		"read":    func(ctx context.Context, s Store, _ *Ledger) error { return s.ReadAt(ctx, "a", make([]byte, 1), 0) },
		"list":    func(ctx context.Context, s Store, _ *Ledger) error { _, err := s.List(ctx, "v/"); return err },
		"delete":  func(ctx context.Context, s Store, l *Ledger) error { return s.Delete(ctx, l.record(1)) },
		"publish": func(ctx context.Context, _ Store, l *Ledger) error { return l.Publish(ctx, 3, recordOf(3)) },
		"record":  func(ctx context.Context, _ Store, l *Ledger) error { _, err := l.Get(ctx, 4); return err },
		"latest":  func(ctx context.Context, _ Store, l *Ledger) error { _, _, err := l.Latest(ctx); return err },
		"first latest": func(ctx context.Context, s Store, _ *Ledger) error {
			_, _, err := NewLedger(s, "v/").Latest(ctx)
			return err
		},
	}
	for kind, wrong := range map[string]Store{"empty": NewMemory(), "foreign": foreign} {
		for name, request := range requests {
			t.Run(kind+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					ctx, own := t.Context(), storeOf(t, "ours")
					mount := &mountPoint{Store: own}
					bound := Bind(mount, "ours")
					ledger := NewLedger(bound, "v/")
					publishThrough(t, ledger, 2)
					before, _ := wrong.List(ctx, "")

					synctest.Wait()
					mount.Store = wrong
					err := request(ctx, bound, ledger)
					if !errors.Is(err, ErrWrongStore) || errors.Is(err, ErrNotFound) || bound.Wrong() == nil {
						t.Errorf("got %v, want only %v", err, ErrWrongStore)
					}
					if after, _ := wrong.List(ctx, ""); len(after) != len(before) {
						t.Errorf("the wrong store had %v, and now has %v", before, after)
					}

					synctest.Wait() // A shared check may outlast the request that failed.
					mount.Store = own
					wantLatest(t, ledger, 2)
					publishThrough(t, ledger, 3)
					must(t, bound.Wrong())
				})
			})
		}
	}
}

func TestBoundStoreDoesNotAcknowledgeAPutThatMissedIt(t *testing.T) {
	for _, put := range []func(Store) error{
		func(s Store) error { return s.Put(t.Context(), "a", nil) },
		func(s Store) error { return NewLedger(s, "v/").Publish(t.Context(), 1, nil) },
	} {
		mount := &mountPoint{Store: storeOf(t, "ours")}
		mount.beforePut = func() { mount.Store = NewMemory() }
		wantError(t, put(Bind(mount, "ours")), ErrWrongStore)
	}
}
