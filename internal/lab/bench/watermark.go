package bench

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// maxTimestamp is the highest timestamp that any goroutine has given it.
type maxTimestamp struct{ value atomic.Uint64 }

func (m *maxTimestamp) load() hlc.Timestamp { return hlc.Timestamp(m.value.Load()) }

func (m *maxTimestamp) raise(t hlc.Timestamp) {
	for old := m.load(); old < t && !m.value.CompareAndSwap(uint64(old), uint64(t)); old = m.load() {
	}
}

// watermarkStep is how finely a snapshot's staleness is judged.
const watermarkStep = 10 * time.Millisecond

// watermarks remembers the highest timestamp acknowledged by each moment, so
// that staleness is judged without trusting the server's clock.
type watermarks struct {
	highest maxTimestamp

	mu    sync.RWMutex    // guards steps
	steps []hlc.Timestamp // steps[i] was acknowledged before i*watermarkStep
}

func (w *watermarks) raise(at time.Duration, t hlc.Timestamp) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.steps) <= int(at/watermarkStep) {
		w.steps = append(w.steps, w.highest.load())
	}
	w.highest.raise(t)
}

// before returns a timestamp that was acknowledged before the given moment.
func (w *watermarks) before(at time.Duration) hlc.Timestamp {
	w.mu.RLock()
	defer w.mu.RUnlock()
	if step := int(max(0, at) / watermarkStep); step < len(w.steps) {
		return w.steps[step]
	}
	return w.highest.load()
}
