package readreplica

import (
	"context"
	"runtime"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/data/filter"
)

const (
	// quickGrowingWork is the work, as a filter.Meter counts it, after which a read of
	// growing rows is treated as slow. It is a few milliseconds.
	quickGrowingWork = 1 << 22
	// timeSlice is how long a slow read keeps its slot before it goes to the back of the queue.
	timeSlice = 10 * time.Millisecond
)

// growingTurn schedules one read of growing rows. Slow reads share the slots
// of Host.slowReads round robin, so they use a bounded part of the process's cores, and
// a long one cannot hold up a shorter one.
type growingTurn struct {
	ctx   context.Context
	queue *admission.Queue
	meter filter.Meter
	slow  bool
	since time.Time // when it took its slot, or zero if it has none
}

// pause is the meter's Pause.
func (t *growingTurn) pause() error {
	t.slow = t.slow || t.meter.Work() > quickGrowingWork
	if !t.slow || !t.since.IsZero() && time.Since(t.since) < timeSlice {
		return t.ctx.Err()
	}
	if !t.since.IsZero() {
		t.release()
		runtime.Gosched()
	}
	if err := t.queue.Acquire(t.ctx, 0); err != nil {
		return err
	}
	t.since = time.Now()
	return nil
}

func (t *growingTurn) release() {
	if !t.since.IsZero() {
		t.since = time.Time{}
		t.queue.Release()
	}
}
