package wait

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
)

// No fixed deadline suits work that grows with the data, or that shares a link with other work: once it is missed, every
// repeat misses it too. Such work reports its progress through its context, and is given up only when that stops.

// Meter records the progress that is reported through a context. It is safe for concurrent use.
type Meter struct {
	outer *Meter // of the enclosing work, or nil
	began time.Time
	last  atomic.Int64 // the time of the last report, since began
	bytes atomic.Int64
}

type meterKey struct{}

// WithMeter returns a context whose progress a new Meter records. Those of ctx go on recording it too.
func WithMeter(ctx context.Context) (context.Context, *Meter) {
	outer, _ := ctx.Value(meterKey{}).(*Meter)
	m := &Meter{outer: outer, began: time.Now()}
	return context.WithValue(ctx, meterKey{}, m), m
}

// Bytes returns how many have been reported.
func (m *Meter) Bytes() int64 { return m.bytes.Load() }

func (m *Meter) idle() time.Duration { return time.Since(m.began) - time.Duration(m.last.Load()) }

// Progress reports that ctx's work has finished a step, which moved so many bytes.
func Progress(ctx context.Context, bytes int) {
	for m, _ := ctx.Value(meterKey{}).(*Meter); m != nil; m = m.outer {
		m.last.Store(int64(time.Since(m.began)))
		m.bytes.Add(int64(bytes))
	}
}

// WhileProgressing runs work, and cancels it once it has reported no Progress for patience.
// Its error then matches context.DeadlineExceeded.
func WhileProgressing(ctx context.Context, patience time.Duration, work func(context.Context) error) error {
	ctx, meter := WithMeter(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var stalled atomic.Bool
	go func() {
		for Sleep(ctx, patience-meter.idle()) == nil {
			if meter.idle() >= patience {
				stalled.Store(true)
				cancel(context.DeadlineExceeded)
			}
		}
	}()
	err := work(ctx)
	if err == nil || !stalled.Load() {
		return err
	}
	if errors.Is(err, context.Canceled) { // Callers take that to mean that the result was not wanted.
		return fmt.Errorf("no progress for %v: %w", patience, context.DeadlineExceeded)
	}
	return fmt.Errorf("%w; no progress for %v: %w", err, patience, context.DeadlineExceeded)
}
