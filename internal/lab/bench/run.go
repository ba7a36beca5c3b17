package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

const (
	// maxInFlight bounds the calls awaiting a reply. It lets 13,000 a second all
	// time out; a call that finds no room counts as failed.
	maxInFlight = 64 << 10
	// maxIdle workers are kept. The stacks of more would slow every collection
	// for the rest of the run, after one stall.
	maxIdle = 512
)

var errTooManyInFlight = errors.New("not sent: too many calls await replies")

// Load describes one run.
type Load struct {
	// Rate is in queries a second, over all the parts. The writes follow from it.
	Rate float64
	// InsertRate, unless zero, is how many rows are inserted each second, in place of the standard
	// workload's share. The deletes follow from it.
	InsertRate float64
	// Bursts raise the rates for a while.
	Bursts []Burst
	// EditRate is how many rows get a partial update each second, over all the parts.
	EditRate float64
	// EditsPerQuery adds so many to that for each query.
	EditsPerQuery float64
	// K is how many rows a query asks for. Each kind of marketplace search has its own.
	K int
	// Filter is what the queries filter by. It needs a Catalogue with Attributes.
	Filter Filter
	// WarmUp comes before Duration, the window that is measured.
	WarmUp, Duration time.Duration
	// Interval is the step of the time series and of progress reports.
	Interval time.Duration
	// RecallSamples is about how many queries are scored by brute force, if any.
	// A marketplace scores as many again of each kind.
	RecallSamples int
	// Audit, unless zero, is about how many written keys are read back afterwards.
	// The rows are then counted too.
	Audit int
	// FullReads, unless zero, is how often an exact search and a query with a limit are sent.
	FullReads time.Duration
	// Soak deletes as many listings as it adds, and requires the last third of
	// the window to look like the first.
	Soak bool
	// RewriteRate, unless zero, is how many rows compaction rewrites for each inserted in the long run.
	// Every third of the window must then be within a fifth of it.
	RewriteRate float64
	// Waive names conditions that are reported but not required.
	Waive []string
	// Began, if set, is told when the window begins, before the first call is sent.
	Began func(window time.Time)
	// Observe, if set, is given each of this part's calls as it ends. It is called concurrently.
	Observe func(Outcome)
}

// Outcome describes a call that has ended.
type Outcome struct {
	// Kind is strong, session, bounded, insert, upsert, delete or edit.
	Kind string
	// Due counts from the start of the window, so it is negative in the warm-up.
	Due, Latency time.Duration
	Err          error
}

// insertedRows returns how many rows are inserted each second, outside bursts.
func (l Load) insertedRows() float64 { return cmp.Or(l.InsertRate, l.Rate*insertsPerQuery) }

// SoakDuration returns how long a soak at this rate takes to replace a
// catalogue of so many rows three times.
func (l Load) SoakDuration(rows int) time.Duration {
	return time.Duration(3*float64(rows)/(l.insertedRows()*(1-replaceShare))+1) * time.Second
}

func (l Load) validate() error {
	if l.Rate <= 0 || l.EditRate < 0 || l.InsertRate < 0 || l.K < 1 || l.Duration <= 0 || l.Interval <= 0 || l.WarmUp < 0 || l.RecallSamples < 0 || l.Audit < 0 || l.FullReads < 0 {
		return fmt.Errorf("rate, k, duration and interval must be positive, and nothing negative: %+v", l)
	}
	for _, b := range l.Bursts {
		if err := b.validate(); err != nil {
			return err
		}
	}
	return checkWaivers(l.Waive)
}

// run is the state of one Run. Its times count from began.
type run struct {
	*Bench
	load  Load
	began time.Time
	skew  time.Duration // the most by which another part's began can differ
	ends  atomic.Int64  // a time.Duration, at which the window does

	watcher     watcher
	written     float64                // bytes, to the object store
	stopped     bool                   // by Config.Stop
	lastFailure atomic.Pointer[string] // in this interval

	tally    *tally
	kinds    []kindTally // nil in the standard workload
	findings findings
	acked    watermarks
	tokens   [sessions]maxTimestamp
	// The latest writes that no query has yet looked for.
	lastInsert, lastDelete atomic.Pointer[call]
	nextVisibilityProbe    atomic.Int64 // a time.Duration

	mu        sync.Mutex // guards scanned, kept and keptShort
	scanned   []sample   // the queries with a limit
	kept      []sample
	keptShort int     // how many were kept only for having fewer than k rows
	scores    []score // of every part's samples, once the run is over
}

// Run puts the workload on the collection and reports what happened.
// Failed calls and wrong answers are part of the report, not errors.
func (b *Bench) Run(ctx context.Context, load Load) (*Report, error) {
	if err := load.validate(); err != nil {
		return nil, err
	}
	if load.Filter.Kind != "" && b.attrs == nil {
		return nil, errors.New("the collection was loaded without the attributes that filters test")
	}
	if load.Filter.Kind != "" && b.market != nil {
		return nil, errors.New("the marketplace workload has filters of its own")
	}
	if load.editedRows() > 0 {
		if err := b.driver.addEditedField(ctx); err != nil {
			return nil, fmt.Errorf("adding the field that edits change: %w", err)
		}
	}
	schedule := newSchedule(b, load)
	defer b.ledger.finish()
	// The run's queries count as asked from now on, however soon it is stopped.
	b.queries += uint64(poissonBound(schedule.expected(strongQuery, sessionQuery, boundedQuery)))
	if err := b.save(); err != nil {
		return nil, err
	}
	r := &run{Bench: b, load: load, watcher: watcher{target: b.watched()}, tally: newTally(), findings: findings{byProblem: map[string]Finding{}}}
	if b.market != nil {
		r.kinds = newKindTallies()
	}
	r.ends.Store(int64(load.WarmUp + load.Duration))
	series, err := r.drive(ctx, schedule)
	if err != nil {
		return nil, err
	}
	r.load.Duration = r.end() - load.WarmUp
	return r.conclude(ctx, series)
}

// conclude does what would have disturbed the window, and pools the parts' results.
func (r *run) conclude(ctx context.Context, series []Interval) (*Report, error) {
	var estimates []gauge
	if r.market != nil {
		estimates = r.watcher.target.readEstimates(ctx)
	}
	parts, err := rendezvous.Pool(ctx, r.meeting, r.tally.totals())
	if err != nil {
		return nil, err
	}
	var all totals
	for _, part := range parts {
		all = all.plus(part)
	}
	r.report(Measuring, nil, "the whole window: %v", latenciesOf(all.Calls))
	var audit *Audit
	if r.load.Audit > 0 {
		if audit, err = r.audit(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.scoreRecall(ctx); err != nil {
		return nil, err
	}
	err = r.checkScans(ctx)
	if err != nil {
		return nil, err
	}
	found, err := rendezvous.Pool(ctx, r.meeting, r.findings.byProblem)
	if err != nil {
		return nil, err
	}
	r.findings.byProblem = map[string]Finding{}
	for _, part := range found {
		r.findings.merge(part)
	}
	var byKind []KindReport
	if r.market != nil {
		byKind, err = r.reportKinds(ctx, estimates)
		if err != nil {
			return nil, err
		}
	}
	return r.summarise(series, all, audit, byKind), nil
}

// watched returns the processes that this part reads. One part does for all.
func (b *Bench) watched() Target {
	if b.part.first() {
		return b.config.Target
	}
	return Target{}
}

// drive sends the schedule's calls, in step with the other parts, and returns
// the window's time series.
func (r *run) drive(ctx context.Context, s *schedule) (series []Interval, err error) {
	r.began = time.Now()
	first := r.observe(ctx)
	if r.began, r.skew, err = r.meeting.Start(ctx); err != nil {
		return nil, err
	}
	first.at = 0
	if r.load.Began != nil {
		r.load.Began(r.began.Add(r.load.WarmUp))
	}
	monitor, ctx := errgroup.WithContext(ctx)
	monitor.Go(func() (err error) {
		series, err = r.monitor(ctx, first)
		return err
	})
	monitor.Go(func() error {
		r.sendFullReads(ctx)
		return nil
	})
	r.dispatch(ctx, s)
	err = monitor.Wait()
	return series, err
}

// insertedBytes returns the size of the keys and vectors that the run offers.
func (r *run) insertedBytes() float64 {
	rows := r.load.insertedRows() * (r.load.WarmUp + r.load.Duration).Seconds()
	return rows * float64(8+4*r.source.Dim())
}

func (r *run) now() time.Duration { return time.Since(r.began) }

func (r *run) end() time.Duration { return time.Duration(r.ends.Load()) }

func (r *run) inWindow(due time.Duration) bool { return due >= r.load.WarmUp }

// dispatch hands each call to an idle worker when it is due, and waits for the
// replies. Workers are reused because growing a new goroutine's stack to
// gRPC's depth costs a good part of a call.
func (r *run) dispatch(ctx context.Context, s *schedule) {
	var workers sync.WaitGroup
	defer workers.Wait()
	calls := make(chan call)
	defer close(calls)
	var hired, idle atomic.Int32
	for s.advance() < r.end() && ctx.Err() == nil {
		time.Sleep(s.now - r.now())
		c := s.draw()
		select {
		case calls <- c:
			continue
		default:
		}
		if hired.Load() == maxInFlight {
			r.record(c, errTooManyInFlight)
			continue
		}
		hired.Add(1)
		workers.Go(func() {
			defer hired.Add(-1)
			for more := true; more; idle.Add(-1) {
				r.perform(ctx, c)
				if more = idle.Add(1) <= maxIdle; more {
					c, more = <-calls
				}
			}
		})
	}
}

func (r *run) perform(ctx context.Context, c call) {
	// The deadline does not hang off ctx: every call would contend for its lock.
	callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	late := r.now() - c.due
	if r.tally.recentLateness.record(late); r.inWindow(c.due) {
		r.tally.lateness.record(late)
	}
	if c.kind.isQuery() {
		r.query(callCtx, c)
	} else if c.kind == editCall {
		r.edit(callCtx, c)
	} else if len(c.rows) > 0 {
		r.write(callCtx, c)
	}
}

// record counts a call that has just ended.
func (r *run) record(c call, err error) {
	if err != nil {
		text := fmt.Sprintf("%v at %.1fs: %v", c.kind, c.due.Seconds(), err)
		r.findings.add(failedCall, "%s", text)
		r.lastFailure.Store(&text)
	}
	latency := r.now() - c.due
	r.tally.record(c.kind, r.inWindow(c.due), latency, err != nil)
	if r.load.Observe != nil {
		r.load.Observe(Outcome{Kind: c.kind.String(), Due: c.due - r.load.WarmUp, Latency: latency, Err: err})
	}
}
