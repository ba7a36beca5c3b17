package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Query is one call's questions, all answered at one snapshot.
type Query struct {
	Freshness shardclient.Freshness
	Recall    float32 // 0 means the default
	Requests  []read.Request
	// Page, if it is set, takes the place of Freshness.
	Page *Page

	// Reserve, if set, is told how many bytes the results take so far, each time that
	// they grow, and perhaps by several goroutines at once. An error ends the read.
	Reserve func(total int64) error

	patience time.Duration // the least with a silent node, which grows as attempts fail
	located  []fanout.Part // the only regions that can have an answer, or nil if any may
	pinned   hlc.Timestamp // the snapshot of a Page, once it is known
}

func (q Query) target() float64 { return cmp.Or(float64(q.Recall), recall.Default) }

// Answer holds a result for each request of a Query.
type Answer struct {
	Results  []read.Result
	Snapshot hlc.Timestamp
	// Token is what a session must remember: Snapshot, or the time of a later
	// delete that the answer honours.
	Token hlc.Timestamp
	// Epoch is the collection's, as of the snapshot or later. If the query was built from an
	// older definition, the answer must be thrown away.
	Epoch catalog.Epoch
}

const (
	// readPatience is how long a read keeps starting again. It outlasts the
	// replacement of a view that a node can no longer serve.
	readPatience = 5 * time.Second
	// The pause between attempts doubles. A new view is most often on its way already.
	firstPause, longestPause = 5 * time.Millisecond, 100 * time.Millisecond
	// requestsAtOnce bounds the share of the query nodes that one call can take, unless its searches are cheap.
	requestsAtOnce = 8
	// filterBytesAtOnce makes a call run fewer at once if the copies of its filter would take more memory than this.
	filterBytesAtOnce = 32 << 20
)

var errNoView = failure.Unavailable.Errorf("this gateway has not yet read a view of the collection")

// Read answers q.
func (g *Gateway) Read(ctx context.Context, id catalog.ID, q Query) (_ Answer, err error) {
	c, err := g.collection(ctx, id)
	if err != nil {
		return Answer{}, err
	}
	defer c.recoverPanic("a read", &err)
	failpoint.Panic("gateway/read", c.name)
	ctx, stop := fanout.WithStoreDeadline(ctx)
	defer func() {
		if errors.Is(context.Cause(ctx), fanout.ErrStoreTooSlow) {
			err = fanout.ErrStoreTooSlow
		}
		stop()
	}()
	if q.Page != nil {
		q, err = c.startPage(ctx, q)
		if err != nil {
			return Answer{}, g.explain(id, err)
		}
	}
	began, succeeded := time.Now(), func() {}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		at := c.beginSnapshot(ctx, q)
		if at.err != nil {
			return Answer{}, g.explain(id, at.err)
		}
		answer, err := c.answer(ctx, at, q)
		if at.await(ctx) != nil {
			return Answer{}, g.explain(id, at.err)
		}
		if err == nil && c.logs.Check(at.Snapshot) != nil {
			// The read takes longer than its bound, as an exact search may. A snapshot
			// from after it arrived satisfies any bound, however long it takes.
			q.Freshness.Level = shardclient.Strong
			continue
		}
		if err == nil {
			succeeded()
			g.metrics.snapshotAge.Observe(began.Sub(answer.Snapshot.Time()).Seconds())
			return answer, c.errCrashed() // It may have read what another call's panic left half changed.
		}
		retry := fanout.Retryable(err) && time.Since(began) <= readPatience
		if retry {
			g.State.Poll()
			succeeded, retry = c.awaitRetry(ctx, pause, began.Add(readPatience))
			if ctx.Err() != nil {
				return Answer{}, ctx.Err()
			}
		}
		if !retry {
			return Answer{}, g.explain(id, q.failure(err, time.Since(began)))
		}
		// A node that is busy with a large answer is as silent as one that is gone.
		spent := time.Since(began)
		q.patience = min(2*spent, readPatience-spent)
		g.metrics.restarts.Inc()
	}
}

// awaitRetry waits until a read that has failed may be tried again, and reports false if its turn does not
// come by the deadline. The caller calls succeeded if the attempt does. The first retry needs no turn,
// because a change of view can fail every read that is under way, once.
func (c *collection) awaitRetry(ctx context.Context, pause time.Duration, deadline time.Time) (succeeded func(), ok bool) {
	if wait.Sleep(ctx, pause) != nil {
		return nil, false
	}
	if pause == firstPause {
		return func() {}, true
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	succeeded, err := c.retries.Acquire(ctx)
	return succeeded, err == nil
}

// failure explains why a query's last attempt failed, after the query had run for some time.
func (q Query) failure(err error, took time.Duration) error {
	switch {
	case !errors.Is(err, failure.NotServed):
		return err
	case q.Page != nil && q.Page.Snapshot != 0:
		return errSnapshotGone(q.pinned, err.Error())
	case took > readPatience+time.Second:
		// Attempts that are refused at once end soon after readPatience, so this one was long.
		return errViewLost(took, err)
	}
	return giveUp(err)
}

func giveUp(err error) error {
	if errors.Is(err, failure.NotServed) {
		return failure.Unavailable.Errorf("part of the collection is not loaded on any node that can be reached: %v", err)
	}
	return err
}

// answer tries the views that the gateway holds, newest first. A read by key first
// tries just the regions that the directory names.
func (c *collection) answer(ctx context.Context, at *snapshot, q Query) (answer Answer, err error) {
	if q.Page != nil {
		return c.answerPinned(ctx, at.Snapshot, q)
	}
	if keys, limited := q.keys(); limited {
		narrowed := q
		var v *heldView
		if v, narrowed.located = c.locate(ctx, keys); v != nil {
			if answer, err = c.answerFrom(ctx, v, at, narrowed); !fanout.Retryable(err) {
				c.g.metrics.located.Inc()
				return answer, err
			}
		}
		c.g.metrics.unlocated.Inc()
	}
	views := c.views()
	var storeFailure error // says more than that the nodes have dropped an older view
	triedNewer := false
	for _, v := range views {
		// The mirrors are trimmed past a view that was released during an earlier try. The newest
		// view takes its turn, once, unless it has been tried or would wait for the store again.
		if held := c.views(); !slices.Contains(held, v) {
			if triedNewer || held[0] == views[0] || storeFailure != nil {
				continue
			}
			v, triedNewer = held[0], true
		}
		answer, err = c.answerFrom(ctx, v, at, q)
		if !fanout.Retryable(err) {
			return answer, err
		}
		if fanout.IsStoreFailure(err) {
			storeFailure = err
		}
	}
	return answer, cmp.Or(storeFailure, err)
}

func (c *collection) answerFrom(ctx context.Context, v *heldView, at *snapshot, q Query) (Answer, error) {
	v.readers.Add(1)
	defer v.readers.Add(-1)
	answer := Answer{Results: make([]read.Result, len(q.Requests))}
	searches, target := make([]search, len(q.Requests)), q.target()
	atOnce, filterBytes := filterCopies(v.View, q.Requests)
	size := &resultSize{reserve: q.Reserve, filters: filterBytes}
	if filterBytes > 0 {
		if err := size.report(); err != nil {
			return Answer{}, err
		}
	}
	run := func(ctx context.Context, i int) (err error) {
		s := &searches[i]
		*s = search{collection: c, view: v, snapshot: at, request: q.Requests[i], patience: q.patience, located: q.located, size: size}
		s.request.Batch = len(searches) > 1
		answer.Results[i], err = s.answerAbove(ctx, target)
		size.replies.Add(-s.received)
		if size.results.Add(answer.Results[i].Size()) > read.MaxBytes {
			return read.ErrTooLarge
		}
		if err != nil {
			return err
		}
		return size.report()
	}
	if err := eachSearch(ctx, q.Requests, answer.Results, atOnce, run); err != nil {
		return Answer{}, err
	}
	answer.Snapshot = max(at.Time, v.Frontier)
	for i := range searches {
		answer.Token, answer.Epoch = max(answer.Token, searches[i].token), max(answer.Epoch, searches[i].epoch)
	}
	return answer, nil
}

// filterCopies returns how many of a call's requests may run at once, and the memory that their filter
// then takes if it is large. It is encoded for each request, and copied for each query node that is asked.
func filterCopies(v *view.View, requests []read.Request) (atOnce int, bytes int64) {
	if len(requests) == 0 || !requests[0].Filter.Costly() {
		return requestsAtOnce, 0
	}
	perRequest := int64(requests[0].Filter.Size()) * int64(1+len(ownersOf(v)))
	atOnce = min(len(requests), requestsAtOnce, max(1, int(filterBytesAtOnce/perRequest)))
	return atOnce, int64(atOnce) * perRequest
}

// resultSize adds up the memory that the searches of one Query hold.
type resultSize struct {
	reserve func(total int64) error // as in Query
	filters int64                   // the encoded copies of a large filter
	results atomic.Int64            // of the searches that have finished
	replies atomic.Int64            // from query nodes, to those that have not
}

func (r *resultSize) report() error {
	if r.reserve == nil {
		return nil
	}
	return r.reserve(r.filters + r.results.Load() + r.replies.Load())
}

// Receive implements fanout.Caller. It accounts for replies that a search keeps while it waits for the other nodes.
// Each node sends up to the whole limit, so together they can far exceed the result.
func (s *search) Receive(replies [][]byte) error {
	const uncounted = 64 << 10
	var bytes int64
	for _, reply := range replies {
		bytes += int64(len(reply))
	}
	if s.size == nil || bytes <= max(s.received, uncounted) {
		return nil
	}
	s.size.replies.Add(bytes - s.received)
	s.received = bytes
	return s.size.report()
}

// answer runs the search for a recall. If the index turns out to be unable to rank the rows, it makes an exact search.
func (s *search) answer(ctx context.Context, target float64) (read.Result, error) {
	result, err := s.planAndRun(ctx, target)
	if err != nil || !reachesTinyRows(&s.request, result.Hits) {
		return result, err
	}
	s.request.Exact = true
	result, err = s.planAndRun(ctx, target)
	s.request.Exact = false
	return result, err
}

// planAndRun runs the search once it has a slot.
func (s *search) planAndRun(ctx context.Context, target float64) (read.Result, error) {
	s.plan(target)
	if s.class() == fanout.Interactive {
		if err := s.g.searches.Acquire(ctx); err != nil {
			return read.Result{}, err
		}
		s.hasSlot = true
		defer s.ReleaseSlot()
	}
	return s.run(ctx)
}
