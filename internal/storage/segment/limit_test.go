package segment

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// queueingStore serves ranged reads in their order of arrival, even if their callers have left.
type queueingStore struct {
	blob.Store
	service time.Duration // for which a request occupies it

	mu      sync.Mutex
	latency time.Duration // that a request takes besides, from one to two times this
	freeAt  time.Time
	random  *rand.Rand
}

func newQueueingStore(service, latency time.Duration) *queueingStore {
	return &queueingStore{service: service, latency: latency, random: rand.New(rand.NewPCG(1, 2))}
}

// occupy adds work to the queue, and returns how long a request would take to be answered after it.
func (s *queueingStore) occupy(work time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := max(time.Until(s.freeAt), 0) + work
	s.freeAt = time.Now().Add(queue)
	return queue + time.Duration(float64(s.latency)*(1+s.random.Float64()))
}

func (s *queueingStore) ReadAt(ctx context.Context, _ string, _ []byte, _ int64) error {
	return wait.Sleep(ctx, s.occupy(s.service))
}

// getLoad makes gets through some query nodes. Each get takes four requests.
type getLoad struct {
	t        *testing.T
	nodes    []*Fetcher
	timeout  time.Duration
	together bool   // they are made at once, and not one after another
	folder   string // of the collection that they read
	running  sync.WaitGroup
}

type getCounts struct {
	mu                      sync.Mutex
	answered, shed, timeout int
}

func withGets(t *testing.T, store func() *queueingStore, timeout time.Duration, test func(*testing.T, *queueingStore, *getLoad)) {
	synctest.Test(t, func(t *testing.T) {
		s := store()
		test(t, s, &getLoad{t: t, nodes: []*Fetcher{NewReadFetcher(s), NewReadFetcher(s)}, timeout: timeout})
		time.Sleep(abandonedWait)
	})
}

func (l *getLoad) get(f *Fetcher) error {
	deadline := time.Now().Add(l.timeout)
	ctx, cancel := context.WithDeadline(l.t.Context(), deadline)
	defer cancel()
	request := func(ctx context.Context) error { return f.store.ReadAt(ctx, l.folder+"base", nil, 0) }
	err := f.Admit(l.folder+"base", deadline)
	if err == nil && l.together {
		return runAll(ctx, []func(context.Context) error{request, request, request, request})
	}
	for i := 0; i < requestsInSeries && err == nil; i++ {
		err = request(ctx)
	}
	return err
}

// run starts gets at a rate for some time. The counts are complete once l.running is done.
func (l *getLoad) run(perSecond int, length time.Duration) *getCounts {
	counts := &getCounts{}
	for i := range int(length.Seconds() * float64(perSecond)) {
		l.running.Go(func() {
			err := l.get(l.nodes[i%len(l.nodes)])
			counts.mu.Lock()
			defer counts.mu.Unlock()
			switch {
			case err == nil:
				counts.answered++
			case errors.Is(err, ErrStoreBehind):
				counts.shed++
			default:
				counts.timeout++
			}
		})
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return counts
}

// smallStore serves 100 requests, or 25 gets, a second.
func smallStore() *queueingStore { return newQueueingStore(10*time.Millisecond, 0) }

// largeStore has S3's latency and ample capacity.
func largeStore() *queueingStore { return newQueueingStore(10*time.Microsecond, 25*time.Millisecond) }

func TestReadsRecoverAfterAPauseOfABusyStore(t *testing.T) {
	for _, pause := range []time.Duration{2 * time.Second, 8 * time.Second, 30 * time.Second} {
		withGets(t, smallStore, 3*time.Second, func(t *testing.T, store *queueingStore, load *getLoad) {
			load.together = true
			load.run(20, 2*time.Second)
			store.occupy(pause)
			load.run(20, pause+8*time.Second)
			after := load.run(20, 5*time.Second)
			load.running.Wait()
			if after.answered < 95 {
				t.Errorf("8 s after a pause of %v, %d of 100 gets were answered", pause, after.answered)
			}
		})
	}
}

func TestAnOverloadedStoreDoesUsefulWorkAndKeepsAShortQueue(t *testing.T) {
	for _, nodes := range []int{2, 6} {
		withGets(t, smallStore, 3*time.Second, func(t *testing.T, store *queueingStore, load *getLoad) {
			for len(load.nodes) < nodes {
				load.nodes = append(load.nodes, NewReadFetcher(store))
			}
			load.run(100, time.Minute)
			counts := load.run(100, 10*time.Second)
			sealWaits := store.occupy(0)
			load.running.Wait()
			t.Logf("%d nodes: %d answered, %d shed, %d timed out, and a queue of %v", nodes, counts.answered, counts.shed, counts.timeout, sealWaits)
			if counts.answered < 200 || counts.timeout > 50 {
				t.Error("the store could serve 250 gets, and the rest should be shed")
			}
			if sealWaits > 1500*time.Millisecond {
				t.Error("a seal would wait too long behind the reads")
			}
		})
	}
}

func TestAHiccupOfTheStoreFailsNoRead(t *testing.T) {
	withGets(t, largeStore, 3*time.Second, func(t *testing.T, store *queueingStore, load *getLoad) {
		var all []*getCounts
		for _, hiccup := range []time.Duration{0, 300 * time.Millisecond, 1500 * time.Millisecond} {
			store.occupy(hiccup)
			all = append(all, load.run(500, 3*time.Second))
		}
		load.running.Wait()
		for i, counts := range all {
			if counts.answered != 1500 {
				t.Errorf("in part %d, %d gets were shed and %d timed out", i, counts.shed, counts.timeout)
			}
		}
	})
}

func TestAStoreThatIsSlowButNotSaturatedStillServesPatientReads(t *testing.T) {
	withGets(t, largeStore, 30*time.Second, func(t *testing.T, store *queueingStore, load *getLoad) {
		load.run(20, time.Second)
		store.setLatency(time.Second)
		counts := load.run(20, time.Minute)
		load.running.Wait()
		if counts.answered != 1200 {
			t.Errorf("%d gets were shed and %d timed out", counts.shed, counts.timeout)
		}
	})
}

func TestADistantStoreIsNotTakenForACongestedOne(t *testing.T) {
	distant := func() *queueingStore { return newQueueingStore(10*time.Microsecond, 350*time.Millisecond) }
	withGets(t, distant, 3*time.Second, func(t *testing.T, _ *queueingStore, load *getLoad) {
		counts := load.run(60, 10*time.Second)
		load.running.Wait()
		if counts.answered != 600 {
			t.Errorf("%d gets were shed and %d timed out", counts.shed, counts.timeout)
		}
	})
}

func (s *queueingStore) setLatency(latency time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latency = latency
}

func TestAStoreThatTurnsSlowWithCapacityToSpareServesEveryRead(t *testing.T) {
	for _, latency := range []time.Duration{300 * time.Millisecond, 500 * time.Millisecond, time.Second} {
		withGets(t, largeStore, 3*time.Second, func(t *testing.T, store *queueingStore, load *getLoad) {
			load.together = true
			load.run(20, time.Second)
			// The store does not recover fully between its two slow periods.
			for range 2 {
				store.setLatency(latency)
				load.run(20, 15*time.Second)
				counts := load.run(20, time.Minute)
				load.running.Wait()
				if counts.answered != 1200 {
					t.Errorf("at a latency of %v, %d of 1200 gets were shed and %d timed out", latency, counts.shed, counts.timeout)
				}
				store.setLatency(latency / 3)
				load.run(20, 10*time.Second)
			}
			load.running.Wait()
		})
	}
}

// hangingStore never answers a read of the file "hung" until it is closed, as a lost network mount does.
type hangingStore struct {
	blob.Store
	closed chan struct{}
}

func (s hangingStore) ReadAt(_ context.Context, name string, _ []byte, _ int64) error {
	if name == "hung" {
		<-s.closed
	}
	return nil
}

func TestRequestsThatHangDoNotHoldEverySlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := hangingStore{closed: make(chan struct{})}
		defer close(store.closed)
		limited := newAdaptiveStore(store)
		read := func(name string) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return limited.ReadAt(ctx, name, nil, 0)
		}
		for range 30 {
			if read("hung") == nil {
				t.Fatal("a read that hangs was answered")
			}
		}
		time.Sleep(10 * time.Second)
		if err := read("base"); err != nil {
			t.Errorf("10 s after the store recovered: %v", err)
		}
	})
}

func TestOneCollectionsReadsOfABusyStoreDoNotShutOutAnothers(t *testing.T) {
	var alone, beside *getCounts
	withGets(t, smallStore, 3*time.Second, func(t *testing.T, _ *queueingStore, light *getLoad) {
		alone = light.run(2, 10*time.Second)
		heavy := &getLoad{t: t, nodes: light.nodes, timeout: 30 * time.Second, folder: "collections/2/"}
		heavy.running.Go(func() { heavy.run(50, 40*time.Second) })
		time.Sleep(30 * time.Second)
		beside = light.run(2, 10*time.Second)
		light.running.Wait()
		heavy.running.Wait()
	})
	if alone.answered != 20 {
		t.Fatalf("with no other load, %d of 20 gets were answered", alone.answered)
	}
	if beside.answered < 18 {
		t.Fatalf("%d of 20 gets were answered, although they need only 8%% of the store", beside.answered)
	}
}
