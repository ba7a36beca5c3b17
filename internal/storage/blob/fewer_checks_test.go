package blob

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const trip = 100 * time.Millisecond

// distant takes one trip over each put or whole read, and counts the reads of the ID.
type distant struct {
	Store
	checks atomic.Int32
}

func (d *distant) Put(ctx context.Context, name string, data []byte) error {
	time.Sleep(trip)
	return d.Store.Put(ctx, name, data)
}

func (d *distant) Get(ctx context.Context, name string) ([]byte, error) {
	time.Sleep(trip)
	if name == ClusterIDObject {
		d.checks.Add(1)
	}
	return d.Store.Get(ctx, name)
}

func TestAProvisionalPutTakesOneTripSoonAfterACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := Provisional(t.Context()), &distant{Store: storeOf(t, "ours")}
		bound := Bind(store, "ours")
		trips := func(name string) time.Duration {
			start := time.Now()
			must(t, bound.Put(ctx, name, nil))
			return time.Since(start) / trip
		}
		first, second := trips("a"), trips("b")
		time.Sleep(provisionalTrust)
		if later := trips("c"); first != 2 || second != 1 || later != 2 {
			t.Errorf("the puts took %d, %d and %d trips", first, second, later)
		}

		store.Store = NewMemory()
		wantError(t, bound.Check(ctx), ErrWrongStore)
		wantError(t, bound.Put(ctx, "d", nil), ErrWrongStore)
		if objects, _ := store.List(ctx, ""); len(objects) > 0 {
			t.Errorf("a store that was known to be wrong was given %v", objects)
		}
	})
}

func TestAFolderIsCheckedAroundEveryPut(t *testing.T) {
	ctx := Provisional(SharingCheck(t.Context()))
	folder, err := Open(t.TempDir())
	must(t, err)
	must(t, folder.Put(ctx, ClusterIDObject, []byte("ours")))
	bound := Bind(folder, "ours")
	must(t, bound.Put(ctx, "a", nil))
	must(t, folder.Delete(ctx, ClusterIDObject))
	wantError(t, bound.Put(ctx, "b", nil), ErrWrongStore)
	_, err = folder.Get(ctx, "b")
	wantError(t, err, ErrNotFound)
}

func TestPutsThatShareACheckAreEachConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, store := SharingCheck(t.Context()), &distant{Store: storeOf(t, "ours")}
		bound := Bind(store, "ours")
		var puts sync.WaitGroup
		for _, name := range []string{"a", "b", "c", "d"} {
			puts.Go(func() {
				if err := bound.Put(ctx, name, nil); err != nil {
					t.Error(err)
				}
			})
		}
		puts.Wait()
		if checks := store.checks.Load(); checks != 1+4 {
			t.Errorf("four puts made %d checks", checks)
		}
		store.Store = NewMemory()
		wantError(t, bound.Put(ctx, "e", nil), ErrWrongStore)
	})
}

func TestASharedCheckDoesNotLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, mount := SharingCheck(t.Context()), &mountPoint{Store: storeOf(t, "ours")}
		bound := Bind(mount, "ours")
		must(t, bound.Put(ctx, "a", nil))
		time.Sleep(sharedTrust)
		mount.Store = storeOf(t, "theirs")
		wantError(t, bound.Put(ctx, "b", nil), ErrWrongStore)
		_, err := mount.Get(ctx, "b")
		wantError(t, err, ErrNotFound)
	})
}

func TestAnEndpointThatWasIdleIsNotBelievedWithoutItsID(t *testing.T) {
	var changes atomic.Int32
	foreign := func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			changes.Add(1)
			return
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), strings.NewReader("theirs"))
	}
	for name, request := range map[string]func(context.Context, Store) error{
		"get":    func(ctx context.Context, s Store) error { _, err := s.Get(ctx, "a"); return err },
		"put":    func(ctx context.Context, s Store) error { return s.Put(ctx, "a", nil) },
		"delete": func(ctx context.Context, s Store) error { return s.Delete(Provisional(ctx), "a") },
	} {
		s3 := openFakeS3(t, foreign, foreign)
		s3.cluster = "ours"
		for _, e := range s3.endpoints {
			e.identified.Store(new(time.Now().Add(-identifyEvery)))
		}
		if err := request(t.Context(), s3); !errors.Is(err, ErrWrongStore) || changes.Load() > 0 {
			t.Errorf("%s: got %v, and the other store took %d changes", name, err, changes.Load())
		}
	}
}
