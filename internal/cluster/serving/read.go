package serving

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/reader"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicaclient"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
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
	first    *firstAttempt // or nil
}

// Answer holds a result for each request of a Query.
type Answer = reader.Answer

const (
	// readPatience is how long a read keeps starting again. It outlasts the
	// replacement of a view that a node can no longer serve.
	readPatience = 5 * time.Second
	// The pause between attempts doubles. A new view is most often on its way already.
	firstPause, longestPause = 5 * time.Millisecond, 100 * time.Millisecond
)

var errNoView = failure.Unavailable.Errorf("this gateway has not yet read a view of the collection")

// Read answers q.
func (h *Host) Read(ctx context.Context, id catalog.ID, q Query) (Answer, error) {
	for {
		c, err := h.collectionFor(ctx, id, &q)
		if err != nil {
			return Answer{}, err
		}
		answer, err := c.readOrForward(ctx, q)
		if errors.Is(err, failure.NotPinned) && q.Page != nil && h.modes.gateway {
			return c.forwardPage(ctx, q, err)
		}
		if !errors.Is(err, failure.Unavailable) || !c.handedOver.Load() || ctx.Err() != nil {
			return answer, err
		}
		// The read has outlived a change of layout, so it may be too long for any bound.
		q.Freshness.Level, q.first = shardclient.Strong, nil
	}
}

// collectionFor returns the collection in which a read has begun, or else the one that is open now.
func (h *Host) collectionFor(ctx context.Context, id catalog.ID, q *Query) (*Collection, error) {
	if q.first != nil {
		return q.first.collection, nil
	}
	return h.Readable(ctx, id)
}

func (c *Collection) readOrForward(ctx context.Context, q Query) (answer Answer, err error) {
	if c.remote != nil && !c.onlySearches(&q) {
		return c.forward(ctx, c.remote, q)
	}
	if c.remote != nil && q.first == nil { // A search that has made its first attempt is within the limit already.
		if err := c.remote.Limit.Enter(ctx, time.Now()); err != nil {
			return Answer{}, err
		}
		defer func() { c.remote.Limit.Leave(time.Now(), err) }()
	}
	answer, err = c.read(ctx, q)
	if errors.Is(err, readreplica.ErrNeedsMirrors) {
		tried := answer.Timing
		answer, err = c.forward(ctx, c.remote, q)
		answer.Timing.Add(tried)
	}
	return answer, err
}

func (c *Collection) read(ctx context.Context, q Query) (final Answer, err error) {
	h, id := c.host, c.Def().ID
	var timing reader.Timing // of all the attempts
	defer func() { final.Timing = timing }()
	defer c.RecoverPanic("a read", &err)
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
			return Answer{}, h.Explain(id, err)
		}
	}
	began, succeeded := time.Now(), func() {}
	if q.first != nil {
		began = q.first.began
	}
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		asked := time.Now()
		at, err := c.beginSnapshot(ctx, &q)
		timing.Snapshot += time.Since(asked)
		if c.awaitNewLogs(ctx, err, pause) {
			continue
		}
		if err != nil {
			return Answer{}, h.Explain(id, err)
		}
		answer, err := c.answer(ctx, at, q)
		timing.Add(answer.Timing)
		q.first = nil
		if err := at.Await(ctx); c.awaitNewLogs(ctx, err, pause) {
			continue
		} else if err != nil {
			return Answer{}, h.Explain(id, err)
		}
		c.outage.note(err)
		if err == nil && c.Logs.Check(at.Snapshot) != nil {
			// The read takes longer than its bound, as an exact search may. A snapshot
			// from after it arrived satisfies any bound, however long it takes.
			q.Freshness.Level = shardclient.Strong
			continue
		}
		if err == nil {
			succeeded()
			return answer, c.accept(&answer, began)
		}
		if errors.Is(err, replicaclient.ErrSnapshotLost) {
			err = failure.Unavailable.Errorf("%w", err)
		}
		retry := fanout.Retryable(err) && time.Since(began) <= readPatience
		if retry {
			h.State.Poll()
			succeeded, retry = c.awaitRetry(ctx, pause, began.Add(readPatience))
			if ctx.Err() != nil {
				return Answer{}, ctx.Err()
			}
		}
		if !retry {
			return Answer{}, h.Explain(id, q.failure(err, time.Since(began)))
		}
		// A node that is busy with a large answer is as silent as one that is gone.
		spent := time.Since(began)
		q.patience = min(2*spent, readPatience-spent)
		h.metrics.restarts.Inc()
	}
}

func (c *Collection) beginSnapshot(ctx context.Context, q *Query) (*reader.Snapshot, error) {
	if q.first != nil {
		return q.first.at, nil
	}
	return reader.BeginSnapshot(ctx, c.Logs, q.Freshness, q.Requests)
}

// newLogsWait is how long a new collection's logs may take to start. That needs many more syncs than a failover.
const newLogsWait = 15 * time.Second

// awaitNewLogs pauses, and reports true, if a read got no snapshot only because its collection has just been created.
func (c *Collection) awaitNewLogs(ctx context.Context, err error, pause time.Duration) bool {
	return errors.Is(err, shardclient.ErrNothingReplicated) && !c.Def().Dropping() &&
		failpoint.Wall().Sub(c.Def().Created().Time()).Abs() < newLogsWait && wait.Sleep(ctx, pause) == nil
}

// accept is the last step of a read that has succeeded. It fails if that may have read what another call's panic left half changed.
func (c *Collection) accept(answer *Answer, began time.Time) error {
	c.host.metrics.snapshotAge.Observe(began.Sub(answer.Snapshot.Time()).Seconds())
	return c.errCrashed()
}

// awaitRetry waits until a read that has failed may be tried again, and reports false if its turn does not
// come by the deadline. The caller calls succeeded if the attempt does. The first retry needs no turn,
// because a change of view can fail every read that is under way, once.
func (c *Collection) awaitRetry(ctx context.Context, pause time.Duration, deadline time.Time) (succeeded func(), ok bool) {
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
		return errSnapshotGone(q.pinned, errors.New(err.Error()))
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
// tries just the regions that the directory names. The answer's timing covers every try.
func (c *Collection) answer(ctx context.Context, at *reader.Snapshot, q Query) (answer Answer, err error) {
	if q.first != nil && !fanout.Retryable(q.first.err) {
		return q.first.answer, q.first.err
	}
	if q.Page != nil {
		return c.answerPinned(ctx, at.Snapshot, q)
	}
	var timing reader.Timing
	defer func() { answer.Timing = timing }()
	if q.first != nil { // It counts even if its view has since been released.
		timing = q.first.answer.Timing
	}
	try := func(v *heldView, q Query) (Answer, error) {
		if q.first != nil && q.first.view == v {
			return q.first.answer, q.first.err
		}
		answer, err := c.answerFrom(ctx, v, at, q)
		timing.Add(answer.Timing)
		return answer, err
	}
	if keys, limited := q.keys(); limited {
		narrowed := q
		var v *heldView
		if v, narrowed.located = c.locate(ctx, keys); v != nil {
			if answer, err = try(v, narrowed); !fanout.Retryable(err) {
				c.host.metrics.located.Inc()
				return answer, err
			}
		}
		c.host.metrics.unlocated.Inc()
	}
	views := c.usableViews()
	if len(views) == 0 {
		return Answer{}, readreplica.ErrNeedsMirrors
	}
	var storeFailure error // says more than that the nodes have dropped an older view
	triedNewer := false
	for _, v := range q.inOrderOfTrial(views) {
		// The mirrors are trimmed past a view that was released during an earlier try. The newest
		// view takes its turn, once, unless it has been tried or would wait for the store again.
		if held := c.views(); !slices.Contains(held, v) {
			if triedNewer || held[0] == views[0] || storeFailure != nil {
				continue
			}
			v, triedNewer = held[0], true
		}
		answer, err = try(v, q)
		if !fanout.Retryable(err) {
			return answer, err
		}
		if fanout.IsStoreFailure(err) {
			storeFailure = err
		}
	}
	return answer, cmp.Or(storeFailure, err)
}

func (c *Collection) answerFrom(ctx context.Context, v *heldView, at *reader.Snapshot, q Query) (Answer, error) {
	if c.mayLackImport(v) {
		return Answer{}, errViewPredatesImport
	}
	return c.reader.Answer(ctx, v.Routes, at, q.inView())
}

// inView returns what to ask of each view.
func (q *Query) inView() reader.Query {
	return reader.Query{Requests: q.Requests, Recall: q.Recall, Reserve: q.Reserve, Timeout: q.patience, Located: q.located}
}
