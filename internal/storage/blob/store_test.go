package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
)

func open(t *testing.T, location string) Store {
	t.Helper()
	store, err := Open(location)
	must(t, err)
	return store
}

func TestMemory(t *testing.T) {
	conform(t, func(*testing.T) func() Store {
		store := Instrument(NewMemory(), prometheus.NewRegistry())
		return func() Store { return store }
	})
}

func TestDirectory(t *testing.T) {
	conform(t, func(t *testing.T) func() Store {
		dir := t.TempDir()
		return func() Store { return open(t, dir) }
	})
}

func TestS3(t *testing.T) {
	endpoint := startSeaweedFS(t)
	t.Run("verify", func(t *testing.T) { must(t, Verify(t.Context(), open(t, "s3://verified?endpoint="+endpoint), 20)) })
	conform(t, func(t *testing.T) func() Store {
		location := fmt.Sprintf("s3://tidewater/test/%d?endpoint=%s", rand.Uint32(), endpoint)
		return func() Store { return open(t, location) }
	})
	t.Run("a dead endpoint is passed over", func(t *testing.T) {
		store := open(t, "s3://other?endpoint=http://127.0.0.1:1&endpoint="+endpoint)
		wantNames(t, store, "") // there is not even a bucket yet
		for i := range 10 {
			must(t, store.Put(t.Context(), fmt.Sprint(i), nil))
			wantError(t, store.Put(t.Context(), fmt.Sprint(i), nil), ErrExists)
		}
	})
	t.Run("a checksum catches bytes that change on the way", func(t *testing.T) {
		store := open(t, "s3://other/garbled?endpoint="+startGarbler(t, endpoint))
		for _, size := range []int{garbledFrom, 3 * partBytes} {
			data := make([]byte, size)
			if err := store.Put(t.Context(), fmt.Sprint("checked/", size), data); err == nil {
				t.Errorf("%d bytes were stored, though one had changed", size)
			}
		}
		wantNames(t, store, "checked/")
	})
}

// garbledFrom is longer than any request that is not an object or a part of one.
const garbledFrom = 1 << 16

// startGarbler returns an endpoint that passes requests on, with a bit wrong in the long ones.
func startGarbler(t *testing.T, endpoint string) string {
	server := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(endpoint, "http://")
		if r.In.ContentLength >= garbledFrom {
			body, _ := io.ReadAll(r.In.Body) // a short one fails the request
			body[len(body)/2] ^= 1
			r.Out.Body = io.NopCloser(bytes.NewReader(body))
		}
	}})
	t.Cleanup(server.Close)
	return server.URL
}

// conform checks what every Store promises. fresh makes an empty store, and
// returns a way to open it again and again, as separate processes would.
func conform(t *testing.T, fresh func(*testing.T) func() Store) {
	for name, check := range map[string]func(*testing.T, func() Store){
		"round trip": checkRoundTrip, "absence": checkAbsence, "list": checkList, "names": checkNames,
		"one winner": checkOneWinner, "shared folder": checkSharedFolder, "ledger": checkLedger,
	} {
		t.Run(name, func(t *testing.T) { check(t, fresh(t)) })
	}
}

func checkRoundTrip(t *testing.T, open func() Store) {
	ctx, store := t.Context(), open()
	for _, size := range []int{0, 1, 1000, 20 << 20} {
		name, data := fmt.Sprint("a/b c/", size), make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(data)
		must(t, store.Put(ctx, name, data))
		wantError(t, store.Put(ctx, name, []byte("usurper")), ErrExists)
		wantError(t, store.Put(ctx, name, make([]byte, size)), ErrExists)
		if got, err := open().Get(ctx, name); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("put %d bytes, got %d and %v", size, len(got), err)
		}
		for _, span := range [][2]int{{0, size}, {0, min(1, size)}, {size / 3, size / 2}, {size / 2, size}} {
			got := make([]byte, span[1]-span[0])
			if err := store.ReadAt(ctx, name, got, int64(span[0])); err != nil || !bytes.Equal(got, data[span[0]:span[1]]) {
				t.Fatalf("bytes %v of %d are wrong: %v", span, size, err)
			}
		}
		for _, offset := range []int{-1, size - 1, size, size + 5} {
			if err := store.ReadAt(ctx, name, make([]byte, 2), int64(offset)); err == nil || errors.Is(err, ErrNotFound) || offset >= 0 && !errors.Is(err, ErrShort) {
				t.Errorf("reading 2 bytes at %d of %d gave %v", offset, size, err)
			}
		}
	}
}

func checkAbsence(t *testing.T, open func() Store) {
	ctx, store := t.Context(), open()
	for range 2 {
		_, err := store.Get(ctx, "a/b")
		wantError(t, err, ErrNotFound)
		wantError(t, store.ReadAt(ctx, "a/b", make([]byte, 1), 0), ErrNotFound)
		must(t, store.Delete(ctx, "a/b"))
		wantNames(t, store, "a/")
		must(t, store.Put(ctx, "a/b", []byte("x")))
		must(t, store.Delete(ctx, "a/b"))
	}
	cancelled, cancel := context.WithCancel(ctx)
	cancel()
	_, err := store.List(cancelled, "a/")
	wantError(t, err, context.Canceled)
}

func wantNames(t *testing.T, store Store, folder string, want ...string) {
	t.Helper()
	objects, err := store.List(t.Context(), folder)
	must(t, err)
	var got []string
	for _, o := range objects {
		if got = append(got, o.Name); o.Size != int64(len(o.Name)) {
			t.Errorf("listed %+v", o)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%q holds %q, want %q", folder, got, want)
	}
}

func checkList(t *testing.T, open func() Store) {
	store, names := open(), []string{"a.x", "a/1", "a/b.x", "a/b/2", "a/c/d/3", "ab/4"}
	for i := range 1100 { // more than one page of S3's
		names = append(names, fmt.Sprintf("many/%04d", i))
	}
	var writers sync.WaitGroup
	for some := range slices.Chunk(names, 50) {
		writers.Go(func() {
			for _, name := range some {
				if err := store.Put(t.Context(), name, []byte(name)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	wantNames(t, store, "", names...)
	wantNames(t, store, "a/", names[1:5]...)
	wantNames(t, store, "a/b/", "a/b/2")
	wantNames(t, store, "none/")
}

func checkNames(t *testing.T, open func() Store) {
	for _, name := range []string{"", "/a", "a/", "a//b", "../a", "a/../b", ".drafts/a"} {
		if open().Put(t.Context(), name, nil) == nil {
			t.Errorf("accepted the name %q", name)
		}
	}
	if _, err := open().List(t.Context(), "a"); err == nil {
		t.Error("accepted a folder with no slash")
	}
}

// The races overlap, because SeaweedFS makes each loser sleep for a second.
func checkOneWinner(t *testing.T, open func() Store) {
	stores := []Store{open(), open(), open(), open(), open(), open()}
	var winners [50]atomic.Int32
	var racers sync.WaitGroup
	for race := range winners {
		name, over := fmt.Sprint("race/", race), make(chan struct{}, len(stores))
		for i, store := range stores {
			racers.Go(func() {
				mine := bytes.Repeat([]byte{byte(i)}, 50_000)
				err := store.Put(t.Context(), name, mine)
				if over <- (struct{}{}); err == nil {
					winners[race].Add(1)
				}
				got, _ := store.Get(t.Context(), name)
				if err != nil && !errors.Is(err, ErrExists) || len(got) != len(mine) || bytes.Equal(got, mine) != (err == nil) {
					t.Errorf("Put gave %v, and then %d bytes were read", err, len(got))
				}
			})
		}
		<-over
	}
	racers.Wait()
	for race := range winners {
		if n := winners[race].Load(); n != 1 {
			t.Errorf("race %d had %d winners", race, n)
		}
	}
}

// One writer's Delete empties a folder just as another's Put needs it.
func checkSharedFolder(t *testing.T, open func() Store) {
	var writers sync.WaitGroup
	for i := range 3 {
		store, name := open(), fmt.Sprint("a/b/c/", i)
		writers.Go(func() {
			for range 100 {
				put := store.Put(t.Context(), name, nil)
				_, get := store.Get(t.Context(), name)
				if err := errors.Join(put, get, store.Delete(t.Context(), name)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
}

func checkLedger(t *testing.T, open func() Store) {
	sleeper, usurper := NewLedger(open(), "v/"), NewLedger(open(), "v/")
	publishThrough(t, sleeper, 2)
	publishThrough(t, usurper, pruneBlock+5)
	must(t, usurper.Prune(t.Context(), pruneBlock))
	wantError(t, sleeper.Publish(t.Context(), 3, recordOf(3)), ErrPruned)
	wantLatest(t, sleeper, pruneBlock+5)
}

func TestOnlyStaleDraftsAreSwept(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	stale, fresh := filepath.Join(dir, drafts, "stale"), filepath.Join(dir, drafts, "fresh")
	long := time.Now().Add(-2 * draftLifetime)
	must(t, errors.Join(os.WriteFile(stale, nil, 0o600), os.WriteFile(fresh, nil, 0o600), os.Chtimes(stale, long, long)))
	wantNames(t, open(t, dir), "")
	if left, _ := filepath.Glob(filepath.Join(dir, drafts, "*")); !slices.Equal(left, []string{fresh}) {
		t.Errorf("the drafts left are %q", left)
	}
}

func TestFailpoints(t *testing.T) {
	store := Instrument(NewMemory(), nil)
	defer failpoint.Set("blob/write", "")
	defer failpoint.Set("blob/read", "")
	must(t, failpoint.Set("blob/write", "fail"))
	wantError(t, store.Put(t.Context(), "a", nil), failpoint.ErrInjected)
	wantNames(t, store, "")
	must(t, failpoint.Set("blob/read", "fail"))
	_, _, err := NewLedger(store, "v/").Latest(t.Context())
	wantError(t, err, failpoint.ErrInjected)
}
