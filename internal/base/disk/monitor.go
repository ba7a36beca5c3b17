package disk

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// A disk is measured every fastPoll when a second of writes could reach its reserve, and otherwise every slowPoll.
const fastPoll, slowPoll = 50 * time.Millisecond, time.Second

// Monitor keeps a recent measurement of one file system, so that nobody else waits for one.
// A nil Monitor reports Unlimited.
type Monitor struct {
	Path  string
	space atomic.Pointer[Space]
}

// NewMonitor measures path once. Run keeps the measurement fresh.
func NewMonitor(path string) *Monitor {
	m := &Monitor{Path: path}
	m.space.Store(new(Measure(path)))
	return m
}

// Space returns the latest measurement.
func (m *Monitor) Space() Space {
	if m == nil {
		return Unlimited
	}
	return *m.space.Load()
}

// Wait sleeps until the next measurement is due, or returns an error when ctx ends.
func (m *Monitor) Wait(ctx context.Context) error {
	if m.Space().ForInserts() > 2*maxReserve {
		return wait.Sleep(ctx, slowPoll)
	}
	return wait.Sleep(ctx, fastPoll)
}

// Run measures until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	for m.Wait(ctx) == nil {
		m.space.Store(new(Measure(m.Path)))
	}
}
