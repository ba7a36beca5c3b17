// Package panics keeps a bug in one collection's work from ending the process, and with it every
// other collection. Every node runs the same code on the same data, so such a bug tends to strike
// them all at once, and replication is no defence.
//
// Invariant: state that a panic may have left half changed is never used again. Whoever recovers
// from one either shares no mutable state with later work, or discards that state and rebuilds it.
package panics

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failure"
)

const (
	// reportFor is how long a panic stays in the node's status. It outlasts the longest pause before
	// a restart, so that work which keeps failing is always listed.
	reportFor = 2 * time.Minute
	// logEvery keeps a request that panics every time from filling the disk with stack traces.
	logEvery = 10 * time.Second
)

// Monitor logs, counts and remembers the panics that a node has recovered from. It is safe
// for concurrent use. A nil Monitor contains nothing: it lets every panic continue.
type Monitor struct {
	// Fatal makes every panic end the process, as tests want. Set it before the first use.
	Fatal bool

	log   *slog.Logger
	total prometheus.Counter

	mu     sync.Mutex // guards recent
	recent map[site]incident
}

// site is some work on some collection. The collection is empty if it is not known.
type site struct{ collection, work string }

type incident struct {
	cause      string
	at, logged time.Time
}

// NewMonitor returns a Monitor, and registers its metric.
func NewMonitor(log *slog.Logger, metrics prometheus.Registerer) *Monitor {
	return &Monitor{log: log, recent: map[site]incident{}, total: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
		Name: "tidewater_panics_total", Help: "Panics that failed a call or restarted one collection's work. Each is a bug.",
	})}
}

// Report takes what recover returned, and returns the error with which the work fails.
// It must be called from the deferred function, while the stack still shows the panic.
func (m *Monitor) Report(collection, work string, recovered any) error {
	p := capture(recovered)
	if m == nil {
		panic(p)
	}
	if m.Fatal {
		exit(p)
	}
	m.total.Inc()
	m.mu.Lock()
	defer m.mu.Unlock()
	where, now := site{collection, work}, time.Now()
	next := incident{cause: fmt.Sprint(p.value), at: now, logged: m.recent[where].logged}
	if now.Sub(next.logged) > logEvery {
		next.logged = now
		m.log.Error("recovered from a panic", "collection", collection, "work", work, "panic", next.cause, "stack", string(p.stack))
	}
	m.recent[where] = next
	return failure.Internal.Errorf("a bug stopped %s: %s", where, next.cause)
}

func (s site) String() string {
	if s.collection == "" {
		return s.work
	}
	return fmt.Sprintf("%s of collection %q", s.work, s.collection)
}

// Recover turns a panic into an error in *err. It must be deferred directly.
func (m *Monitor) Recover(collection, work string, err *error) {
	if recovered := recover(); recovered != nil {
		*err = m.Report(collection, work, recovered)
	}
}

// Catch calls f, and returns an error if it panics.
func (m *Monitor) Catch(collection, work string, f func()) (err error) {
	defer m.Recover(collection, work, &err)
	f()
	return nil
}

// Recent returns a sentence for each kind of work that has panicked lately.
func (m *Monitor) Recent() (sentences []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.recent, func(_ site, i incident) bool { return time.Since(i.at) > reportFor })
	for where, i := range m.recent {
		sentences = append(sentences, fmt.Sprintf("a bug stopped %s %v ago: %s", where, time.Since(i.at).Round(time.Second), i.cause))
	}
	slices.Sort(sentences)
	return sentences
}

const (
	firstPause = 250 * time.Millisecond
	// longestPause bounds how long a collection stays down after the cause of its panics has gone.
	longestPause = 30 * time.Second
)

// Backoff spaces out the restarts of work that is costly to start. The zero value is ready to use.
type Backoff struct {
	pause     time.Duration
	restarted time.Time
}

// Next returns how long to wait before a restart. That doubles each time, and starts afresh
// if the work has run for longer than the longest pause.
func (b *Backoff) Next(now time.Time) time.Duration {
	if now.Sub(b.restarted) > longestPause {
		b.pause = 0
	}
	b.pause = min(cmp.Or(2*b.pause, firstPause), longestPause)
	b.restarted = now.Add(b.pause)
	return b.pause
}
