package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// quietShare of its cores is what an idle server may use.
	quietShare = 0.1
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
	began := time.Now()
	for _, s := range steps {
		err := b.take(limited, s)
		// A server can report the deadline a moment before the context does.
		if err != nil && ctx.Err() == nil && b.config.MaxWait > 0 && time.Since(began) > b.config.MaxWait*9/10 {
			b.report(Settling, nil, "still %s after %v; going on regardless", s.name, b.config.MaxWait)
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", s.name, errors.Join(err, ctx.Err()))
		}
	}
	return nil
}

func (b *Bench) take(ctx context.Context, s step) error {
	b.report(Settling, nil, "%s", s.name)
	finished, err := s.start(ctx)
	for told := time.Now(); err == nil; err = wait.Sleep(ctx, pollInterval) {
		if done, err := finished(); done || err != nil {
			return err
		}
		if time.Since(told) > remindEvery {
			told = time.Now()
			if l, err := b.driver.layout(ctx); err == nil {
				b.report(Settling, nil, "%s: %d segments, and %d rows await indexing", s.name, len(l.segments), l.backlog)
			}
		}
	}
	return err
}

// quiet is done once the server's processes are nearly idle, or cannot be seen.
func (b *Bench) quiet(ctx context.Context) (job, error) {
	target, began := b.config.Target, time.Now()
	return func() (bool, error) {
		if len(target.Processes) == 0 || time.Since(began) > patience {
			return true, nil
		}
		before := target.read(ctx)
		err := wait.Sleep(ctx, time.Second)
		return total(target.usage(before, target.read(ctx))).Cores < max(1, quietShare*float64(target.cores())), err
	}, nil
}
