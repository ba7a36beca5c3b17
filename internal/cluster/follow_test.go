package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// slowStore delays each read, and then fails those for which fault returns an error.
type slowStore struct {
	blob.Store
	latency time.Duration
	fault   func(ctx context.Context, name string) error
}

func (s slowStore) before(ctx context.Context, name string) error {
	if err := wait.Sleep(ctx, s.latency); err != nil || s.fault == nil {
		return err
	}
	return s.fault(ctx, name)
}

func (s slowStore) Get(ctx context.Context, name string) ([]byte, error) {
	if err := s.before(ctx, name); err != nil {
		return nil, err
	}
	return s.Store.Get(ctx, name)
}

func (s slowStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	if err := s.before(ctx, name); err != nil {
		return err
	}
	return s.Store.ReadAt(ctx, name, p, offset)
}

// board is the notices of a cluster.
type board struct {
	mu      sync.Mutex
	numbers map[string]uint64
	more    chan struct{}
}

func (b *board) Announce(topic string, number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.numbers = map[string]uint64{topic: number}
	close(b.more)
	b.more = make(chan struct{})
}

func (b *board) Notices() (map[string]uint64, <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.numbers, b.more
}

// publish adds so many views to a collection.
func publish(t *testing.T, store blob.Store, id catalog.ID, views int) {
	t.Helper()
	ledger := view.NewLedger(store, id)
	prev, err := ledger.Latest(t.Context())
	for ; err == nil && views > 0; views-- {
		next := &view.View{Collection: id, Number: prev.Number + 1}
		prev, err = next, ledger.Publish(t.Context(), prev, next)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// follow runs a State on a slow store that has so many collections, until the test ends.
func follow(t *testing.T, slow slowStore, collections int) (*State, *board) {
	_, err := catalog.NewLedger(slow.Store).Update(t.Context(), func(c *catalog.Catalog) error {
		for id := range catalog.ID(collections) {
			c.Collections = append(c.Collections, &catalog.Collection{ID: id + 1, Name: fmt.Sprint("c", id+1)})
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	notices := &board{more: make(chan struct{})}
	s := NewState(slow, notices, slog.New(slog.DiscardHandler))
	var running sync.WaitGroup
	running.Go(func() { _ = s.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return s, notices
}

func expectView(t *testing.T, s *State, id catalog.ID, want view.Number) {
	t.Helper()
	if v := s.View(id); v == nil || v.Number != want {
		t.Fatalf("collection %d is at %+v, not at view %d", id, v, want)
	}
}

func TestEveryOneOfManyCollectionsIsFollowedOnAStoreWithLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const collections = 1000
		store := blob.NewMemory()
		s, notices := follow(t, slowStore{Store: store, latency: 70 * time.Millisecond}, collections)
		time.Sleep(5 * time.Second)
		for id := range catalog.ID(collections) {
			expectView(t, s, id+1, 0)
		}
		publish(t, store, collections, 1)
		notices.Announce(viewTopic(collections), 1)
		time.Sleep(time.Second)
		expectView(t, s, collections, 1)

		publish(t, store, collections, 1) // Its notice is lost.
		time.Sleep(10 * time.Second)
		expectView(t, s, collections, 2)
		if problems := s.Problems(time.Now()); len(problems) > 0 {
			t.Errorf("nothing is broken, but it reports %v", problems)
		}
	})
}

func TestALongLedgerIsReadThoughEachRequestIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := blob.NewMemory()
		publish(t, store, 1, 500)
		s, _ := follow(t, slowStore{Store: store, latency: 2 * time.Second}, 1)
		time.Sleep(2 * time.Minute)
		expectView(t, s, 1, 500)
	})
}

func TestOneCollectionsTroubleIsReportedAndDelaysNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, healed := blob.NewMemory(), make(chan struct{})
		s, notices := follow(t, slowStore{Store: store, fault: func(ctx context.Context, name string) error {
			if !strings.HasPrefix(name, catalog.ID(1).Folder()) {
				return nil
			}
			select {
			case <-healed:
				return nil
			case <-ctx.Done():
				return errors.New("the request hung")
			}
		}}, 2)
		for number := range view.Number(30) {
			publish(t, store, 2, 1)
			notices.Announce(viewTopic(2), uint64(number+1))
			time.Sleep(time.Second)
			expectView(t, s, 2, number+1)
		}
		problems := s.Problems(time.Now())
		if len(problems) != 1 || !strings.Contains(problems[0].Detail, `"c1"`) || !strings.Contains(problems[0].Detail, "the request hung") {
			t.Errorf("it reports %v", problems)
		}
		if !s.reaches(s.known.Load(), map[catalog.ID]view.Number{1: 1, 2: 30}) {
			t.Error("a meta node would keep the other collection's views from the query nodes")
		}
		close(healed)
		time.Sleep(2 * pollEvery)
		if problems := s.Problems(time.Now()); len(problems) > 0 {
			t.Errorf("it still reports %v", problems)
		}
	})
}
