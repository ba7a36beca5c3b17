package bench

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/vector"
	"github.com/parcelbright/tidewater/internal/lab/workload"
)

// visibilityEvery is how often an insert is followed until it shows. Those
// queries come on top of the load, so they are kept few.
const visibilityEvery = 500 * time.Millisecond

func (r *run) write(ctx context.Context, c call) {
	ids := make([]int64, len(c.rows))
	for i, n := range c.rows {
		ids[i] = r.part.key(r.ledger.rows[n].ID)
	}
	noted, err := r.diary.sending(c, r.ledger)
	if err != nil {
		r.record(c, err)
		return
	}
	timestamp, err := r.send(r.driver.atMostOnce(ctx), c, ids)
	r.record(c, err)
	if err != nil {
		return
	}
	acked := r.now()
	r.diary.acknowledged(noted)
	r.ledger.acknowledge(c.write, acked, timestamp)
	r.acked.raise(acked, timestamp)
	r.tokens[c.session].raise(timestamp)
	if c.kind == deleteCall {
		r.lastDelete.Store(&c)
	} else if r.findsItself() {
		r.lastInsert.Store(&c)
		due := r.nextVisibilityProbe.Load()
		if c.kind == insertCall && r.inWindow(c.due) && int64(acked) > due &&
			r.nextVisibilityProbe.CompareAndSwap(due, int64(acked+visibilityEvery)) {
			r.awaitVisible(ctx, c.rows[0], acked)
		}
	}
}

func (r *run) send(ctx context.Context, c call, ids []int64) (hlc.Timestamp, error) {
	if c.kind == deleteCall {
		return r.driver.delete(ctx, ids)
	}
	vectors := make([]float32, 0, len(ids)*r.source.Dim())
	for _, n := range c.rows {
		vectors = r.source.AppendRow(vectors, uint64(n))
	}
	return r.driver.put(ctx, ids, vectors, r.attrs.columns(c.rows, vectors), c.kind == replaceCall)
}

// findsItself reports whether a row is its own nearest neighbour. By inner
// product a longer vector can be nearer.
func (r *run) findsItself() bool { return r.config.Catalogue.Metric != vector.IP }

// awaitVisible measures how long after its acknowledgement a new row is first
// returned at Bounded, the level that owes it last.
func (r *run) awaitVisible(ctx context.Context, n uint32, acked time.Duration) {
	query := r.source.AppendRow(nil, uint64(n))
	for r.ledger.end(n) == neverSent {
		a, _ := r.driver.search(ctx, query, nil, workload.Grouping{}, r.load.K, boundedQuery, 0) // a failure finds nothing
		waited := r.now() - acked
		if slices.Contains(a.ids, r.part.key(n)) {
			r.tally.visibility.record(waited)
			return
		}
		if wait.Sleep(ctx, waited/4) != nil {
			r.tally.visibility.recordCall(waited, true)
			return
		}
	}
}

// An exchange is a query, its answer, and what the answer had to reflect.
type exchange struct {
	answer
	level    kind
	query    []float32
	filter   workload.Predicate
	grouping workload.Grouping
	k        int
	sent     time.Duration
	horizon  horizon
	// floor is the oldest snapshot that the level allows.
	floor hlc.Timestamp
	use   use
}

func (r *run) query(ctx context.Context, c call) {
	e := &exchange{level: c.kind, k: r.load.K}
	sought := r.takeSought(c.aim)
	if sought != nil {
		c.session = sought.session
		e.query = r.source.AppendRow(nil, uint64(sought.rows[0]))
		e.filter = r.attrs.around(r.load.Filter, sought.rows[0], e.query)
	} else if r.market != nil {
		r.drawSearch(e, c)
	} else {
		e.query = r.source.AppendQuery(nil, c.query, uint64(r.ledger.rowCount.Load()))
		e.filter = r.attrs.forQuery(r.load.Filter, c.query, e.query)
	}
	token := r.expect(e, c.session)
	var err error
	e.answer, err = r.driver.search(ctx, e.query, e.filter, e.grouping, e.k, c.kind, token)
	r.record(c, err)
	if r.market != nil && sought == nil {
		r.recordSearch(e, c.due, err)
	}
	if err != nil {
		return
	}
	e.horizon.snapshot, e.horizon.replied = max(e.snapshot, token), r.now()
	if c.kind == sessionQuery {
		r.tokens[c.session].raise(e.token)
	}
	r.check(e, c.query%scoreCheckEvery == 0)
	e.use.Overall = sought == nil && r.inWindow(c.due) && c.query%r.sampleEvery(1) == 0
	r.keep(e)
	if !r.inWindow(c.due) {
		return
	}
	if e.snapshot != 0 {
		r.tally.snapshotAge.record(r.began.Add(e.sent).Sub(e.snapshot.Time()))
	}
	if sought != nil && c.aim == lastInsert {
		r.checkFreshness(e, sought.rows[0])
	}
}

// takeSought returns the write that a query with this aim looks for, if any.
func (r *run) takeSought(a aim) *call {
	switch a {
	case lastInsert:
		return r.lastInsert.Swap(nil)
	case lastDelete:
		return r.lastDelete.Swap(nil)
	}
	return nil
}

// expect notes what a query that is about to be sent is owed, and returns its
// session token, if its level has one.
func (r *run) expect(e *exchange, session int) (token hlc.Timestamp) {
	e.sent = r.now()
	if e.level == strongQuery {
		e.horizon.ackedBefore, e.floor = e.sent, r.acked.highest.load()
		return 0
	}
	if e.level == sessionQuery {
		token = r.tokens[session].load()
	}
	e.horizon.ackedBefore = e.sent - stalenessBound
	e.floor = max(token, r.acked.before(e.horizon.ackedBefore))
	return token
}
