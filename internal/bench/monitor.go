package bench

import (
	"context"
	"os"
	"time"

	"github.com/parcelbright/tidewater/internal/wait"
)

// Interval is one step of a run's time series.
type Interval struct {
	// End is in seconds from the start of the window, so negative in the warm-up.
	End     float64 `json:"end_s"`
	Seconds float64 `json:"seconds"`
	// Latencies covers the calls that ended in the interval.
	Latencies Latencies `json:"latency"`
	// WrongAnswers counts all since the run began.
	WrongAnswers int `json:"wrong_answers"`
	// Recall is known only once the run is over, and only with samples.
	Recall Recall `json:"recall"`

	Roles map[string]Usage `json:"roles"`
	// Unread counts the processes that are missing from Roles' figures.
	Unread         int     `json:"unread_processes,omitempty"`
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
func (i *Interval) Rate() float64 {
	return float64(i.Latencies.Queries.Count-i.Latencies.Queries.Failed) / i.Seconds
}

// Usage returns what all of the server's processes used.
func (i *Interval) Usage() Usage { return total(i.Roles) }

// An observation is the state of everything at the edge of an interval.
type observation struct {
	at        time.Duration
	processes []reading
	generator reading
	layout    *layout // nil if the server did not say
}

// monitor reports each interval as it ends, and returns those of the window.
func (r *run) monitor(ctx context.Context) (window []Interval, err error) {
	last := r.observe(ctx)
	for _, phase := range []struct {
		name       Phase
		start, end time.Duration
	}{
		{WarmingUp, 0, r.load.WarmUp},
		{Measuring, r.load.WarmUp, r.load.WarmUp + r.load.Duration},
	} {
		for edge := phase.start; edge < phase.end; {
			edge = min(edge+r.load.Interval, phase.end)
			if err := wait.Sleep(ctx, edge-r.now()); err != nil {
				return nil, err
			}
			calls, next := r.tally.recent.drain(), r.observe(ctx)
			interval, err := r.poolInterval(ctx, r.interval(last, next), calls)
			if err != nil {
				return nil, err
			}
			interval.End, last = (edge - r.load.WarmUp).Seconds(), next
			r.report(phase.name, &interval, "%v of %v", edge-phase.start, phase.end-phase.start)
			if phase.name == Measuring {
				window = append(window, interval)
			}
		}
	}
	return window, nil
}

// poolInterval returns an interval of all the parts together.
func (r *run) poolInterval(ctx context.Context, own Interval, calls histograms) (Interval, error) {
	type step struct {
		Interval Interval
		Calls    histograms
	}
	parts, err := pool(ctx, r.meeting, step{own, calls})
	if err != nil {
		return Interval{}, err
	}
	sum, calls := parts[0].Interval, parts[0].Calls
	for _, part := range parts[1:] {
		mergeEach(calls[:], part.Calls[:])
		sum.WrongAnswers += part.Interval.WrongAnswers
		sum.GeneratorCores += part.Interval.GeneratorCores
		sum.LiveRows += part.Interval.LiveRows
	}
	sum.Latencies = latenciesOf(calls)
	return sum, nil
}

func (r *run) observe(ctx context.Context) observation {
	o := observation{at: r.now(), processes: r.watched().read(ctx)}
	o.generator, _ = readProcess(os.Getpid()) // zero on a system that does not tell
	if r.part.first() {
		ctx, cancel := context.WithTimeout(ctx, r.load.Interval/2)
		defer cancel()
		o.layout, _ = r.driver.layout(ctx)
	}
	return o
}

func (r *run) interval(before, after observation) Interval {
	i := Interval{
		Seconds:        (after.at - before.at).Seconds(),
		WrongAnswers:   r.findings.count(),
		Roles:          r.watched().usage(before.processes, after.processes),
		GeneratorCores: after.generator.since(before.generator).Cores,
		LiveRows:       r.ledger.live.Load(),
	}
	for p := range after.processes {
		if before.processes[p].at.IsZero() || after.processes[p].at.IsZero() {
			i.Unread++
		}
	}
	i.DiskBytes, i.ObjectBytes = r.watched().stored()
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
