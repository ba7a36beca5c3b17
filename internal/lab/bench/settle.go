package bench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

const (
	// quietShare of its cores is what an idle server may use.
	quietShare = 0.1
	// failurePatience is how long a call that is not part of the load may go on failing.
	failurePatience = time.Minute
	// remindEvery is how often a long wait says that it goes on.
	remindEvery = 10 * time.Second
)

// A step is some background work that the benchmark starts and waits for.
type step struct {
	name  string
	start func(context.Context) (job, error)
}

// settle brings the collection to the best shape that the server can give it.
func (b *Bench) settle(ctx context.Context) error {
	steps := []step{
		{"sealing", b.driver.flush},
		{"indexing", b.driver.index},
		{"compacting", b.driver.compact},
		{"indexing what was compacted", b.driver.index},
	}
	if b.config.SkipCompaction {
		steps = steps[:2]
	}
	return b.await(ctx, steps...)
}

// awaitQuiet waits until the server can search the collection, and is nearly idle.
func (b *Bench) awaitQuiet(ctx context.Context) error {
	return b.await(ctx, step{"loading segments", b.driver.serve}, step{"waiting for the server to go quiet", b.quiet})
}

// await takes the steps in turn, for no longer than the Config allows.
func (b *Bench) await(ctx context.Context, steps ...step) error {
	limited := ctx
	if b.config.MaxWait > 0 {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, b.config.MaxWait)
		defer cancel()
	}
	for _, s := range steps {
		err := b.take(limited, s)
		if err != nil && ctx.Err() == nil && limited.Err() != nil {
			b.report(Settling, nil, "still %s after %v; going on regardless", s.name, b.config.MaxWait)
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
	}
	return nil
}

// take starts a step and waits for it. A busy server may fail some of the calls.
func (b *Bench) take(ctx context.Context, s step) error {
	b.report(Settling, nil, "%s", s.name)
	var finished job
	began := time.Now()
	for told, answered := began, began; ; {
		var (
			done bool
			err  error
		)
		if finished == nil {
			if finished, err = s.start(ctx); err != nil {
				finished = nil
			}
		}
		if finished != nil {
			done, err = finished()
		}
		if err == nil {
			answered = time.Now()
		}
		if done && err == nil || time.Since(answered) > failurePatience {
			return err
		}
		if time.Since(told) > remindEvery {
			told = time.Now()
			b.remind(ctx, s, err)
		}
		if stopped := wait.Sleep(ctx, min(max(pollInterval, time.Since(began)/10), time.Second)); stopped != nil {
			return cmp.Or(err, stopped)
		}
	}
}

func (b *Bench) remind(ctx context.Context, s step, failed error) {
	if failed != nil {
		b.report(Settling, nil, "%s: %v", s.name, failed)
	} else if l, err := b.driver.layout(ctx); err == nil {
		b.report(Settling, nil, "%s: %d segments, and %d rows await indexing", s.name, len(l.segments), l.backlog)
	}
}

// quiet is done once the server's processes are nearly idle, or cannot be seen.
func (b *Bench) quiet(ctx context.Context) (job, error) {
	target, began := b.config.Target, time.Now()
	w := watcher{target: target}
	w.read(ctx)
	return func() (bool, error) {
		if len(target.Processes) == 0 || time.Since(began) > patience {
			return true, nil
		}
		err := wait.Sleep(ctx, time.Second)
		return total(w.read(ctx).roles).Cores < max(1, quietShare*float64(target.cores())), cmp.Or(err, ctx.Err())
	}, nil
}
