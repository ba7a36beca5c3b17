package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The catalog and each collection's views are read by a goroutine of their own, so a read that
// is slow or fails delays no other. Reads wait their turn in one of three queues. Polling
// thousands of idle collections, or retrying broken ones, then never holds up an announced view.
const (
	// With 30 ms for each request, these read 500 announced views a second, and poll as many collections.
	announcedAtOnce, pollsAtOnce, retriesAtOnce = 64, 32, 32
	// idlePolls bounds a routine poll's reads for the collections that have had no new view for idleAfter. They take turns.
	idlePolls, idleAfter = 32, 10 * time.Second
	// overdueAfter is how long a read may fail or wait before the node reports it as a problem.
	overdueAfter = 10 * time.Second
	// maxListed is how many collections are reported one by one.
	maxListed = 5
)

// queues are semaphores, each of which admits its waiters in order of arrival.
type queues struct{ announced, polls, retries chan struct{} }

func newQueues() queues {
	return queues{make(chan struct{}, announcedAtOnce), make(chan struct{}, pollsAtOnce), make(chan struct{}, retriesAtOnce)}
}

// follower reads one ledger whenever it is asked to.
type follower struct {
	topic     string
	subject   string // what it reads, in words
	read      func(ctx context.Context, announced uint64) error
	stop      context.CancelFunc
	announced atomic.Uint64 // a number that a notice has named and that has yet to be read, or 0
	urgent    wait.Signal
	routine   wait.Signal
	// Only Run uses these: the newest view that it has seen, and since when.
	view   *view.View
	viewAt time.Time

	mu       sync.Mutex // guards the rest
	asked    time.Time  // when it was first asked since its last success, or zero
	failedAt time.Time  // when it first failed since then
	err      error      // of the last read
}

func newFollower(topic, subject string, read func(context.Context, uint64) error) *follower {
	return &follower{topic: topic, subject: subject, read: read, urgent: wait.NewSignal(), routine: wait.NewSignal()}
}

func (f *follower) ask(signal wait.Signal) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked.IsZero() {
		f.asked = time.Now()
	}
	signal.Raise()
}

func (f *follower) state() (asked, failedAt time.Time, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.asked, f.failedAt, f.err
}

// finish records the result of a read, and reports whether it is the first failure in a row.
func (f *follower) finish(err error) (first bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	first = err != nil && f.err == nil
	f.err = err
	if first {
		f.failedAt = time.Now()
	}
	if err == nil {
		f.asked, f.failedAt = time.Time{}, time.Time{}
	} else if f.asked.IsZero() {
		f.asked = f.failedAt
	}
	return first
}

// awaitTurn waits until a read is wanted and has a place in a queue. It returns that queue, or nil if ctx ends.
func (f *follower) awaitTurn(ctx context.Context, q queues) chan struct{} {
	if _, _, err := f.state(); err != nil {
		q.announced, q.polls = q.retries, q.retries
	}
	var queue chan struct{}
	for urgent, routine := f.urgent, f.routine; ; {
		select {
		case <-urgent:
			queue, urgent = q.announced, nil
		case <-routine:
			queue, routine = cmp.Or(queue, q.polls), nil
		case queue <- struct{}{}:
			return queue
		case <-ctx.Done():
			return nil
		}
	}
}

// start runs f until ctx ends or f.stop is called.
func (s *State) start(ctx context.Context, f *follower, q queues, running *sync.WaitGroup) {
	ctx, f.stop = context.WithCancel(ctx)
	running.Go(func() {
		for queue := f.awaitTurn(ctx, q); queue != nil; queue = f.awaitTurn(ctx, q) {
			err := f.read(ctx, f.announced.Swap(0))
			<-queue
			if f.finish(err) && ctx.Err() == nil {
				s.log.Warn("cannot follow the object store", "reading", f.subject, "error", err)
			}
		}
	})
}

// Run follows the store until ctx ends, or until the cluster's version is raised beyond this program's.
func (s *State) Run(ctx context.Context) error {
	s.mu.Lock()
	s.set(ctx, s.Catalog(), s.known.Load().views)
	s.mu.Unlock()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	s.start(ctx, s.catalogFollower, newQueues(), &running)
	q := newQueues()
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	ticks := rand.Int64N(maxPollStride)
	// Turn counts the routine polls. One that was asked for reads everything.
	for poll, routine, turn := true, false, 0; ; {
		if _, _, err := s.catalogFollower.state(); errors.Is(err, compat.ErrUnsupported) {
			return err
		}
		heard, more := s.notices.Notices()
		spared := s.readShares(ctx, heard)
		k := s.known.Load()
		// After an answer from a meta node, only what that node could not read is still missing.
		useStore := !spared || s.asker.answered
		s.catalogFollower.consider(!spared && heard[catalogTopic] > k.catalog.Version, 0, poll, spared)
		turns, now := len(k.catalog.Collections)/idlePolls+1, time.Now()
		for i, c := range k.catalog.Collections {
			f := s.viewFollower(c.ID)
			if f == nil {
				f = newFollower(viewTopic(c.ID), fmt.Sprintf("the views of collection %q", c.Name), func(ctx context.Context, announced uint64) error {
					return s.readView(ctx, c.ID, view.Number(announced))
				})
				s.start(ctx, f, q, &running)
				s.followers.Store(c.ID, f)
			}
			have := k.views[c.ID]
			behind := !spared || heard[f.topic] > 0
			if have != nil {
				behind = heard[f.topic] > uint64(have.Number)
			}
			if have != f.view || have == nil {
				f.view, f.viewAt = have, now
			}
			waitsItsTurn := routine && now.Sub(f.viewAt) > idleAfter && i%turns != turn%turns
			f.consider(useStore && behind, heard[f.topic], poll && !waitsItsTurn, spared)
		}
		if poll {
			s.forgetDropped(k.catalog)
		}
		select {
		case <-more:
			poll = false
		case <-s.newCatalog:
			poll = false
			s.forgetDropped(s.Catalog())
		case <-s.wake:
			poll, routine = true, false
		case <-ticker.C:
			ticks++
			poll, routine = ticks%max(s.pollStride.Load(), 1) == 0 || s.CatalogWait(time.Now()) > 0, true
			if poll {
				turn++
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// maxPollStride keeps routine polls within half a minute of each other.
const maxPollStride = 20

// PollLessOften has the node make only one routine poll of the store in so many. It is for a node that
// learns from others when it is behind, and then calls Poll. Announced changes are still read at once.
func (s *State) PollLessOften(stride int) { s.pollStride.Store(int64(min(stride, maxPollStride))) }

// consider asks for a read if the node is known to be behind, or if it is time to poll. A node
// that follows the meta nodes spares the store its polls, but still finishes a read that has failed.
func (f *follower) consider(behind bool, announced uint64, poll, spared bool) {
	if behind {
		f.announced.Store(announced)
		f.ask(f.urgent)
		return
	}
	if _, _, err := f.state(); poll && (!spared || err != nil) {
		f.ask(f.routine)
	}
}

func (s *State) viewFollower(id catalog.ID) *follower {
	stored, _ := s.followers.Load(id)
	f, _ := stored.(*follower)
	return f
}

func (s *State) forgetDropped(current *catalog.Catalog) {
	live := make(map[catalog.ID]bool, len(current.Collections))
	for _, c := range current.Collections {
		live[c.ID] = true
	}
	for id, f := range s.followers.Range {
		if !live[id.(catalog.ID)] {
			f.(*follower).stop()
			s.followers.Delete(id)
			s.lastLone.Delete(id)
		}
	}
	for id := range s.ledgers.Range {
		if !live[id.(catalog.ID)] && current.Dropped(id.(catalog.ID)) {
			s.ledgers.Delete(id)
		}
	}
}

func (s *State) readCatalog(ctx context.Context, _ uint64) error {
	err := s.Refresh(ctx)
	if err == nil {
		s.lastRead.Store(new(time.Now()))
	}
	return err
}

// readView learns the view that was announced, or the newest if that is 0. Reading a view by its number
// takes a few requests, whereas on a slow store the search for the newest can chase the publisher for ever.
func (s *State) readView(ctx context.Context, id catalog.ID, announced view.Number) error {
	if have := s.View(id); s.upstream != nil && have != nil && announced > have.Number {
		if v, err := s.upstream(ctx, have, announced); err == nil {
			s.Views(id).Learn(v)
			s.learnView(ctx, v)
			return nil
		}
	}
	return s.readViewIn(ctx, s.Views(id), id, announced)
}

func (s *State) readViewIn(ctx context.Context, ledger *view.Ledger, id catalog.ID, announced view.Number) error {
	if announced != 0 {
		// A node's first view must be the newest, but the search for that then starts from this one.
		if v, err := ledger.Get(ctx, announced); err == nil && s.View(id) != nil {
			s.learnView(ctx, v)
			return nil
		}
	}
	v, err := ledger.Latest(ctx)
	if err == nil {
		s.learnView(ctx, v)
	}
	return err
}

// unreadable reports whether a collection's views cannot be read, although the rest of the store can.
func (s *State) unreadable(id catalog.ID) bool {
	f := s.viewFollower(id)
	if f == nil {
		return false
	}
	_, failedAt, err := f.state()
	return err != nil && s.lastRead.Load().After(failedAt)
}

// CatalogWait returns for how long this node has been trying to read the catalog without success, or 0.
func (s *State) CatalogWait(now time.Time) time.Duration {
	asked, _, _ := s.catalogFollower.state()
	if asked.IsZero() {
		return 0
	}
	return now.Sub(asked)
}

var errNoAnswer = errors.New("the object store is too slow")

// overdue describes a read that has been wanted for too long, or returns "".
func (f *follower) overdue(now time.Time) string {
	asked, _, err := f.state()
	if asked.IsZero() || now.Sub(asked) < overdueAfter {
		return ""
	}
	return fmt.Sprintf("this node has been unable to read %s for %v: %v", f.subject, now.Sub(asked).Round(time.Second), cmp.Or(err, errNoAnswer))
}

// Problems says what the node cannot read from the object store, and why.
func (s *State) Problems(now time.Time) (problems []protocol.Problem) {
	if detail := s.catalogFollower.overdue(now); detail != "" {
		return []protocol.Problem{{Kind: "store_unreachable", Detail: detail}}
	}
	var details []string
	for _, f := range s.followers.Range {
		if detail := f.(*follower).overdue(now); detail != "" {
			details = append(details, detail)
		}
	}
	slices.Sort(details)
	if len(details) > maxListed {
		details = append(details[:maxListed], fmt.Sprintf("nor can it read the views of %d more collections", len(details)-maxListed))
	}
	for _, detail := range details {
		problems = append(problems, protocol.Problem{Kind: "view_unreadable", Detail: detail})
	}
	return problems
}

// timedStore gives each read a deadline of its own. Finding the end of a ledger takes any
// number of reads, so one deadline for them all would never be met on a store that is merely slow.
type timedStore struct{ blob.Store }

// patienceOf returns the deadline of one read. A long job's read is repeated for a minute within it.
func patienceOf(ctx context.Context) time.Duration {
	if blob.WaitReporter(ctx) != nil {
		return blob.Patience + storePatience
	}
	return storePatience
}

func (s timedStore) Get(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patienceOf(ctx))
	defer cancel()
	return s.Store.Get(ctx, name)
}

func (s timedStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	ctx, cancel := context.WithTimeout(ctx, patienceOf(ctx))
	defer cancel()
	return s.Store.ReadAt(ctx, name, p, offset)
}

// List may have any number of pages, so it lasts for as long as they come.
func (s timedStore) List(ctx context.Context, folder string) (objects []blob.Object, err error) {
	err = wait.WhileProgressing(ctx, 2*patienceOf(ctx), func(ctx context.Context) (err error) {
		objects, err = s.Store.List(ctx, folder)
		return err
	})
	return objects, err
}
