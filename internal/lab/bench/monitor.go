package bench

import (
	"cmp"
	"context"
	"os"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

// Interval is one step of a run's time series.
type Interval struct {
	// At is when it ended, on part 0's clock.
	At time.Time `json:"at"`
	// End is in seconds from the start of the window, so negative in the warm-up.
	End     float64 `json:"end_s"`
	Seconds float64 `json:"seconds"`
	// Latencies covers the calls that ended in the interval.
	Latencies Latencies `json:"latency"`
	calls     timingsByKind
	// Failure is the error of one call that failed in it.
	Failure string `json:"failure,omitempty"`
	// Moved counts the times that a call went on to another gateway.
	Moved int64 `json:"moved,omitempty"`
	// Lateness is the p99 of how long calls waited in the generator.
	Lateness float64 `json:"generator_lateness_p99_ms"`
	// WrongAnswers counts all since the run began.
	WrongAnswers int `json:"wrong_answers"`
	// Recall is known only once the run is over, and only with samples.
	Recall Recall `json:"recall"`

	Roles map[string]Usage `json:"roles"`
	// Unread counts the processes that are missing from Roles' figures.
	Unread int `json:"unread_processes,omitempty"`
	// CoresJoined counts those of the nodes that have joined since the run began.
	CoresJoined    int     `json:"cores_joined,omitempty"`
	GeneratorCores float64 `json:"generator_cores"`

	LiveRows    int64 `json:"live_rows"`
	DiskBytes   int64 `json:"disk_bytes"`
	ObjectBytes int64 `json:"object_store_bytes"`
	// Upkeep is nil if the server did not say.
	Upkeep *Upkeep `json:"upkeep,omitempty"`
}

// Upkeep is the state of a server's background work.
type Upkeep struct {
	Segments int `json:"segments"`
	// Retired counts the segments that compaction replaced in the interval.
	Retired int `json:"retired"`
	// Backlog is in rows that await indexing.
	Backlog int64 `json:"backlog"`
}

// Rate returns the queries answered a second.
func (i *Interval) Rate() float64 { return i.Latencies.rate(i.Seconds) }

// Usage returns what all of the server's processes used.
func (i *Interval) Usage() Usage { return total(i.Roles) }

// An observation is the state of everything at the edge of an interval.
type observation struct {
	at        time.Duration
	server    census
	generator reading
	moved     int64
	layout    *layout // nil if the server did not say
}

// monitor reports each interval as it ends, and returns those of the window. If
// any part is asked to stop, it brings the end forward.
func (r *run) monitor(ctx context.Context, last observation) (window []Interval, err error) {
	for edge := time.Duration(0); edge < r.end(); {
		phase, start, end := Measuring, r.load.WarmUp, r.end()
		if edge < start {
			phase, start, end = WarmingUp, 0, start
		}
		edge = min(edge+r.load.Interval, end)
		if err := wait.Sleep(ctx, edge-r.now()); err != nil {
			return nil, err
		}
		own := share{Calls: r.tally.recent.drain(), Lateness: r.tally.recentLateness.drain(), Stop: r.askedToStop()}
		next := r.observe(ctx)
		own.Interval, last = r.interval(last, next), next
		all, err := r.poolInterval(ctx, own)
		if err != nil {
			return nil, err
		}
		if sooner := max(edge, r.load.WarmUp) + r.load.Interval; all.Stop && sooner < r.end() {
			r.ends.Store(int64(sooner))
		}
		r.stopped, r.written = r.stopped || all.Stop, r.written+all.Interval.Usage().Written*all.Interval.Seconds
		all.Interval.End = (edge - r.load.WarmUp).Seconds()
		r.report(phase, &all.Interval, "%v of %v", edge-start, end-start)
		if phase == Measuring {
			window = append(window, all.Interval)
		}
	}
	return window, nil
}

func (r *run) askedToStop() bool {
	select {
	case <-r.config.Stop:
		return true
	default:
		return false
	}
}

// A share is one part's knowledge of an interval.
type share struct {
	Interval Interval
	Calls    timingsByKind
	Lateness timings
	Stop     bool
}

// poolInterval returns an interval of all the parts together.
func (r *run) poolInterval(ctx context.Context, own share) (share, error) {
	parts, err := rendezvous.Pool(ctx, r.meeting, own)
	if err != nil {
		return share{}, err
	}
	all := parts[0]
	sum := &all.Interval
	for _, part := range parts[1:] {
		all.Calls, all.Lateness, all.Stop = all.Calls.plus(part.Calls), sumOf(all.Lateness, part.Lateness), all.Stop || part.Stop
		sum.WrongAnswers += part.Interval.WrongAnswers
		sum.Moved += part.Interval.Moved
		sum.Failure = cmp.Or(sum.Failure, part.Interval.Failure)
		sum.GeneratorCores += part.Interval.GeneratorCores
		sum.LiveRows += part.Interval.LiveRows
	}
	sum.calls, sum.Latencies, sum.Lateness = all.Calls, latenciesOf(all.Calls), latencyOf(all.Lateness).P99
	return all, nil
}

func (r *run) observe(ctx context.Context) observation {
	o := observation{at: r.now(), moved: r.driver.moved.Load()}
	o.generator, _ = readProcess(os.Getpid()) // zero on a system that does not tell
	var asker sync.WaitGroup
	if r.part.first() {
		asker.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, r.load.Interval/2)
			defer cancel()
			o.layout, _ = r.driver.layout(ctx)
		})
	}
	o.server = r.watcher.read(ctx)
	asker.Wait()
	return o
}

func (r *run) interval(before, after observation) Interval {
	i := Interval{
		At:           r.began.Add(after.at).Round(time.Millisecond),
		Seconds:      (after.at - before.at).Seconds(),
		WrongAnswers: r.findings.count(), Moved: after.moved - before.moved,
		Roles: after.server.roles, Unread: after.server.unread, CoresJoined: after.server.coresJoined,
		GeneratorCores: after.generator.since(before.generator).Cores,
		LiveRows:       r.ledger.live.Load(),
	}
	if err := r.lastFailure.Swap(nil); err != nil {
		i.Failure = *err
	}
	i.DiskBytes, i.ObjectBytes = r.watcher.target.stored()
	if before.layout != nil && after.layout != nil {
		i.Upkeep = &Upkeep{Segments: len(after.layout.segments), Backlog: after.layout.backlog}
		for segment := range before.layout.segments {
			if !after.layout.segments[segment] {
				i.Upkeep.Retired++
			}
		}
	}
	return i
}
