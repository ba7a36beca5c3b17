package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxInFlight bounds the calls awaiting a reply. At the query limit it allows
// 200,000 a second; a call that finds no room counts as failed.
const maxInFlight = 16 << 10

var errTooManyInFlight = errors.New("not sent: too many calls await replies")

// Load describes one run.
type Load struct {
	// Rate is in queries a second, over all the parts. The writes follow from it.
	Rate float64
	// K is how many rows a query asks for.
	K int
	// Filter is what the queries filter by. It needs a Catalogue with Attributes.
	Filter Filter
	// WarmUp comes before Duration, the window that is measured.
	WarmUp, Duration time.Duration
	// Interval is the step of the time series and of progress reports.
	Interval time.Duration
	// RecallSamples is about how many queries are scored by brute force.
	RecallSamples int
	// Soak deletes as many listings as it adds, and requires the last third of
	// the window to look like the first.
	Soak bool
	// Waive names conditions that are reported but not required.
	Waive []string
}

// SoakDuration returns how long a soak at this rate takes to replace a
// catalogue of so many rows three times.
func (l Load) SoakDuration(rows int) time.Duration {
	return time.Duration(3*float64(rows)/(l.Rate*insertsPerQuery*(1-replaceShare))+1) * time.Second
}

func (l Load) validate() error {
	if l.Rate <= 0 || l.K < 1 || l.Duration <= 0 || l.Interval <= 0 || l.WarmUp < 0 || l.RecallSamples < 1 {
		return fmt.Errorf("rate, k, duration, interval and recall samples must be positive: %+v", l)
	}
	return checkWaivers(l.Waive)
}

// run is the state of one Run. Its times count from began.
type run struct {
	*Bench
	load  Load
	began time.Time
	skew  time.Duration // the most by which another part's began can differ

	tally    *tally
	findings findings
	acked    watermarks
	tokens   [sessions]maxTimestamp
	// The latest writes that no query has yet looked for.
	lastInsert, lastDelete atomic.Pointer[call]
	nextVisibilityProbe    atomic.Int64 // a time.Duration

	mu     sync.Mutex // guards kept
	kept   []sample
	scores []score // of every part's samples, once the run is over
}

// Run puts the standard workload on the collection and reports what happened.
// Failed calls and wrong answers are part of the report, not errors.
func (b *Bench) Run(ctx context.Context, load Load) (*Report, error) {
	if err := load.validate(); err != nil {
		return nil, err
	}
	if load.Filter.Kind != "" && b.attrs == nil {
		return nil, errors.New("the collection was loaded without the attributes that filters test")
	}
	schedule := newSchedule(b, load)
	defer b.ledger.finish()
	// The run's queries count as asked from now on, however soon it is stopped.
	b.queries += uint64(poissonBound(load.Rate / float64(b.part.Count) * (load.WarmUp + load.Duration).Seconds()))
	if err := b.save(); err != nil {
		return nil, err
	}
	written := b.watched().written(ctx)
	r := &run{Bench: b, load: load, tally: newTally(), findings: findings{byProblem: map[string]Finding{}}}
	series, err := r.drive(ctx, schedule)
	if err != nil {
		return nil, err
	}
	written = max(0, b.watched().written(ctx)-written)
	if err := r.scoreRecall(ctx); err != nil {
		return nil, err
	}
	if written, err = r.poolResults(ctx, written); err != nil {
		return nil, err
	}
	report := r.summarise(series)
	report.WriteAmplification = written / r.insertedBytes()
	return report, nil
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
	if r.began, r.skew, err = r.meeting.start(ctx); err != nil {
		return nil, err
	}
	monitor, ctx := errgroup.WithContext(ctx)
	monitor.Go(func() (err error) {
		series, err = r.monitor(ctx)
		return err
	})
	r.dispatch(ctx, s)
	err = monitor.Wait()
	return series, err
}

// poolResults adds the other parts' timings and findings to the run's own, and
// returns the first one's count of bytes written.
func (r *run) poolResults(ctx context.Context, written float64) (float64, error) {
	type results struct {
		Timings     []*histogram
		FreshSought int64
		Findings    map[string]Finding
		Written     float64
	}
	own := r.tally.ofWindow()
	parts, err := pool(ctx, r.meeting, results{own, r.tally.freshSought.Load(), r.findings.byProblem, written})
	if err != nil {
		return 0, err
	}
	for i, part := range parts {
		if i != r.part.Index {
			mergeEach(own, part.Timings)
			r.tally.freshSought.Add(part.FreshSought)
			r.findings.merge(part.Findings)
		}
	}
	return parts[0].Written, nil
}

// insertedBytes returns the size of the keys and vectors that the run offers.
func (r *run) insertedBytes() float64 {
	rows := r.load.Rate * insertsPerQuery * (r.load.WarmUp + r.load.Duration).Seconds()
	return rows * float64(8+4*r.source.Dim())
}

func (r *run) now() time.Duration { return time.Since(r.began) }

// third returns the third of the window in which t lies, or -1 before the window.
func (r *run) third(t time.Duration) int {
	if t < r.load.WarmUp {
		return -1
	}
	return min(2, int(3*(t-r.load.WarmUp)/r.load.Duration))
}

// dispatch hands each call to an idle worker when it is due, and waits for the
// replies. Workers are reused because growing a new goroutine's stack to
// gRPC's depth costs a good part of a call.
func (r *run) dispatch(ctx context.Context, s *schedule) {
	var workers sync.WaitGroup
	defer workers.Wait()
	calls := make(chan call)
	defer close(calls)
	for hired := 0; s.advance() < r.load.WarmUp+r.load.Duration && ctx.Err() == nil; {
		time.Sleep(s.now - r.now())
		c := s.draw()
		select {
		case calls <- c:
			continue
		default:
		}
		if hired == maxInFlight {
			r.record(c, errTooManyInFlight)
			continue
		}
		hired++
		workers.Go(func() {
			r.perform(ctx, c)
			for c := range calls {
				r.perform(ctx, c)
			}
		})
	}
}

func (r *run) perform(ctx context.Context, c call) {
	// The deadline does not hang off ctx: every call would contend for its lock.
	callCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	if r.third(c.due) >= 0 {
		r.tally.lateness.record(r.now() - c.due)
	}
	if c.kind.isQuery() {
		r.query(callCtx, c)
	} else if len(c.rows) > 0 {
		r.write(callCtx, c)
	}
}

// record counts a call that has just ended.
func (r *run) record(c call, err error) {
	if err != nil {
		r.findings.add(failedCall, "%v at %.1fs: %v", c.kind, c.due.Seconds(), err)
	}
	r.tally.record(c.kind, r.third(c.due), r.now()-c.due, err != nil)
}
