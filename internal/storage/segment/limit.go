package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/storage/blob"
)

// A store goes on working on a request whose caller has left. If each of those is replaced at once,
// a backlog at the store never drains: every request waits there until it is too late. So clients'
// reads go through an adaptive concurrency limit, which rises and falls like TCP's window. The queue then
// forms on this node, where a read can be shed at no cost, and seals and views find the store's queue short.
//
// The limit changes once a round. A round ends when the store first answers a request that was sent
// in it. That is nearly the quickest of its requests, so it shows a standing queue and ignores outliers.
// The limit halves if that took over a target latency, and after each silence as long. It doubles if that
// took under half the target, and otherwise rises a little.
//
// A store may also be slow with capacity to spare. It differs from a congested one in that fewer requests do not make it
// quicker. So if it is steadily slow even when this node has few open, that latency becomes a baseline, and the limit
// may rise while the store stays near it. The baseline may really be a queue that other nodes are causing. Latency
// then rises and falls with the limit, and after that has been seen, no baseline is taken for a while.
//
// Collections take turns at the slots. The store's own queue is common to them all, so the target suits the one whose
// reads have the least time.

const (
	// minRequests is the least that the limit falls to.
	minRequests = 8
	// The target latency is a tenth of the time that reads usually have left, or three times the quickest round
	// ever seen if that is more. Of its bounds, the first is far above S3's ordinary latency, and the second is
	// within the timeouts of seals and views.
	minTarget, maxTarget = 300 * time.Millisecond, 2 * time.Second
	targetsPerTimeout    = 10
	// abandonedWait is how long a request whose caller has left keeps its slot, unless the store answers.
	abandonedWait = 3 * time.Second
	// overdueAfter is how long any request keeps its slot, so that a few that hang cannot hold up the rest
	// once the store has recovered. It then counts only towards requestsPerFetcher.
	overdueAfter = 6 * time.Second
	// requestsInSeries is the most times that a get must queue: for a directory, a header, keys and vectors.
	requestsInSeries = 4
	// roundsKept covers a hiccup, and the rounds in which the limit rises from minRequests again.
	roundsKept = 8
	// probePause is how long no baseline is taken after the store has proved to be congested.
	probePause = 2 * time.Minute
	// timeoutsKept is how long a collection's timeouts still set the target after its last read.
	timeoutsKept = 2 * time.Minute
)

// ErrStoreBehind refuses a read that the store is not expected to answer by its deadline.
var ErrStoreBehind = errors.New("the object store is too slow for this call's timeout")

// adaptiveStore limits ranged reads to as many at once as the store serves without a long queue.
type adaptiveStore struct {
	blob.Store

	mu          sync.Mutex // guards the fields below
	limit, open int
	overdue     int       // requests that have not ended, but no longer count as open
	waiting     fairQueue // a request's channel is closed when it is given a slot
	progressAt  time.Time // when the present silence began
	roundAt     time.Time
	budgets     map[string]budget // by a collection's folder
	affordable  time.Duration     // the least of the budgets
	quickest    time.Duration     // of all rounds, or zero
	rounds      [roundsKept]round // newest first

	baseline time.Duration // the latency of a store that is taken to be slow but not congested, or zero
	probeAt  time.Time     // before which no baseline is taken
}

// budget is a moving average of the share of a read's time that one request may take.
type budget struct {
	perRequest time.Duration
	lastRead   time.Time
}

// round is what one round has measured.
type round struct {
	latency    time.Duration
	perRequest time.Duration // between answers, if every slot is in use
	limit      int
	open       int // when its request was sent, including that one
}

func newAdaptiveStore(store blob.Store) *adaptiveStore {
	return &adaptiveStore{Store: store, limit: requestsPerFetcher, budgets: map[string]budget{}, affordable: maxTarget}
}

// admit refuses a read that would probably miss its deadline. It goes by the best of the recent rounds,
// so that a hiccup counts for nothing. An idle node refuses nothing, since it must find out whether the store has recovered.
func (s *adaptiveStore) admit(file string, deadline time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	folder, left := path.Dir(file), time.Until(deadline)
	s.noteTimeLeft(folder, left)
	ahead := s.waiting.ahead(folder)
	latency, perRequest := s.rounds[0].latency, s.rounds[0].perRequest
	for _, r := range s.rounds {
		latency, perRequest = min(latency, r.latency), min(perRequest, r.perRequest)
	}
	if s.open == 0 || ahead == 0 && latency <= max(left, minTarget) {
		return nil
	}
	// The best round is optimistic, and a read that is admitted but then times out wastes the store's work.
	if requestsInSeries*(latency+2*time.Duration(ahead)*perRequest) <= left {
		return nil
	}
	return fmt.Errorf("%w: its requests take %v, and %d are waiting on this query node",
		ErrStoreBehind, latency.Round(time.Millisecond), ahead)
}

// noteTimeLeft updates the budgets with the time that one of a collection's reads has.
func (s *adaptiveStore) noteTimeLeft(folder string, left time.Duration) {
	now := time.Now()
	maps.DeleteFunc(s.budgets, func(_ string, b budget) bool { return now.Sub(b.lastRead) > timeoutsKept })
	average := cmp.Or(s.budgets[folder].perRequest, maxTarget)
	s.budgets[folder] = budget{average + (min(left/targetsPerTimeout, maxTarget)-average)/8, now}
	s.affordable = maxTarget
	for _, b := range s.budgets {
		s.affordable = min(s.affordable, b.perRequest)
	}
}

// ReadAt implements blob.Store. It returns as soon as ctx ends, but the request may outlive it by abandonedWait.
func (s *adaptiveStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, readRequestTimeout)
	defer cancel()
	err := s.acquire(ctx, path.Dir(name))
	if err != nil {
		return err
	}
	s.mu.Lock()
	open := s.open + s.overdue
	s.mu.Unlock()
	request, end := context.WithCancel(context.WithoutCancel(ctx))
	data, ended, sent := make([]byte, len(p)), make(chan error, 1), time.Now()
	lapse := time.AfterFunc(overdueAfter, s.markOverdue)
	go func() {
		defer end()
		var reading panics.Group
		reading.Go(func() error { return s.Store.ReadAt(request, name, data, offset) })
		err := reading.Wait()
		s.release(sent, open, err == nil, !lapse.Stop())
		ended <- err
	}()
	select {
	case err := <-ended:
		copy(p, data)
		return err
	case <-ctx.Done():
		time.AfterFunc(abandonedWait, end)
		return ctx.Err()
	}
}

// acquire waits for a slot.
func (s *adaptiveStore) acquire(ctx context.Context, folder string) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	turn := make(chan struct{})
	s.mu.Lock()
	now := time.Now()
	if s.open == 0 {
		s.progressAt = now
	} else if now.Sub(s.progressAt) > s.target() {
		s.limit, s.progressAt = max(s.limit/2, minRequests), now
	}
	leave := s.waiting.push(folder, turn)
	s.grant()
	s.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-turn:
		s.open--
		s.grant()
	default:
		leave()
	}
	return ctx.Err()
}

// markOverdue frees the slot of a request that has not ended.
func (s *adaptiveStore) markOverdue() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.open--
	s.overdue++
	s.grant()
}

// release frees the slot of a request that has ended.
func (s *adaptiveStore) release(sent time.Time, open int, answered, overdue bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if overdue {
		s.overdue--
	} else {
		s.open--
	}
	s.progressAt = now
	if answered && !sent.Before(s.roundAt) {
		s.roundAt = now
		s.endRound(now.Sub(sent), open)
	}
	s.grant()
}

func (s *adaptiveStore) endRound(latency time.Duration, open int) {
	copy(s.rounds[1:], s.rounds[:])
	// A round's first request is sent before a rise of the limit has added to the store's queue.
	ahead := max(min(s.limit, s.rounds[1].limit), minRequests)
	s.quickest = min(cmp.Or(s.quickest, latency), latency)
	s.rounds[0] = round{latency, latency / time.Duration(ahead), s.limit, open}
	s.updateBaseline()
	switch {
	case latency > s.target():
		s.limit = max(s.limit/2, minRequests)
	case latency > max(s.target()/2, s.baseline*5/4):
		s.limit = min(s.limit+minRequests/2, requestsPerFetcher)
	default:
		s.limit = min(2*s.limit, requestsPerFetcher)
	}
}

// updateBaseline takes, lowers or drops the baseline at the end of a round.
func (s *adaptiveStore) updateBaseline() {
	last, previous := s.rounds[0], s.rounds[1]
	lower, higher := min(last.latency, previous.latency), max(last.latency, previous.latency)
	switch {
	case higher < minTarget/2:
		s.baseline, s.probeAt = 0, time.Time{}
	case s.baseline != 0 && last.latency > s.target():
		s.baseline = 0
	case s.baseline != 0:
		s.baseline = min(s.baseline, last.latency)
	case min(last.open, previous.open) > minRequests:
		// The latency may be due to this node's own requests.
	case s.wasSlowerUnderLoad(higher):
		s.probeAt = s.roundAt.Add(probePause)
	case lower > max(s.target()/2, minTarget) && higher < lower*3/2 && !s.roundAt.Before(s.probeAt):
		s.baseline = lower
	}
}

// wasSlowerUnderLoad reports whether a recent round with many requests open took clearly longer than some latency.
func (s *adaptiveStore) wasSlowerUnderLoad(latency time.Duration) bool {
	return slices.ContainsFunc(s.rounds[:], func(r round) bool { return r.open > minRequests && r.latency > latency*3/2 })
}

// target returns the latency above which the store counts as congested.
func (s *adaptiveStore) target() time.Duration {
	return max(min(max(s.affordable, 3*s.quickest, minTarget), maxTarget), 2*s.baseline)
}

// grant gives the free slots to the requests whose turn it is.
func (s *adaptiveStore) grant() {
	for ; s.open < min(s.limit, requestsPerFetcher-s.overdue) && !s.waiting.empty(); s.open++ {
		close(s.waiting.pop())
	}
}
