package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	loaders        = 16
	floatsPerBatch = 128 << 10 // half a megabyte a call
	// patience is how long a server may refuse one batch, or stay busy after its
	// jobs are done, before the benchmark stops waiting.
	patience     = 2 * time.Minute
	pollInterval = 200 * time.Millisecond
	// quietShare of its cores is what an idle server may use.
	quietShare = 0.2
)

func (b *Bench) prepare(ctx context.Context) error {
	if b.ledger == nil {
		if err := b.load(ctx); err != nil {
			return err
		}
		if err := b.settle(ctx); err != nil {
			return err
		}
	}
	if err := await(ctx, b.driver.serve); err != nil {
		return fmt.Errorf("loading segments: %w", err)
	}
	return b.awaitQuiet(ctx)
}

// load fills a new collection with the catalogue's first rows.
func (b *Bench) load(ctx context.Context) error {
	rows := b.config.Catalogue.Rows
	if rows < 1 {
		return fmt.Errorf("the catalogue needs at least one row, not %d", rows)
	}
	if err := b.driver.recreate(ctx); err != nil {
		return fmt.Errorf("creating collection %q: %w", b.config.Collection, err)
	}
	var (
		mu              sync.Mutex // guards loaded and reported
		loaded          int
		began, reported = time.Now(), time.Now()
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	batch := max(1, floatsPerBatch/b.source.Dim())
	for first := 0; first < rows && ctx.Err() == nil; first += batch {
		group.Go(func() error {
			count := min(batch, rows-first)
			if err := b.loadBatch(ctx, first, count); err != nil {
				return fmt.Errorf("loading rows from %d: %w", first, err)
			}
			mu.Lock()
			defer mu.Unlock()
			if loaded += count; loaded == rows || time.Since(reported) > 2*time.Second {
				reported = time.Now()
				b.report(Loading, nil, "%d of %d rows, %.0f a second", loaded, rows, float64(loaded)/time.Since(began).Seconds())
			}
			return nil
		})
	}
	b.ledger = newLedger(rows)
	return group.Wait()
}

// loadBatch writes count rows, backing off while the server pushes back.
func (b *Bench) loadBatch(ctx context.Context, first, count int) error {
	ids, vectors := make([]int64, count), make([]float32, 0, count*b.source.Dim())
	for i := range ids {
		ids[i] = int64(first + i)
		vectors = b.source.AppendRow(vectors, uint64(first+i))
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, err := b.driver.put(ctx, ids, vectors, false)
	for pause := 20 * time.Millisecond; err != nil && sleep(ctx, pause) == nil; pause = min(2*pause, time.Second) {
		_, err = b.driver.put(ctx, ids, vectors, true)
	}
	return err
}

// settle brings the collection to the best shape that the server can give it.
func (b *Bench) settle(ctx context.Context) error {
	for _, step := range []struct {
		name  string
		start func(context.Context) (job, error)
	}{
		{"sealing", b.driver.flush},
		{"indexing", b.driver.index},
		{"compacting", b.driver.compact},
		{"indexing what was compacted", b.driver.index},
	} {
		b.report(Settling, nil, "%s", step.name)
		if err := await(ctx, step.start); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	return nil
}

func await(ctx context.Context, start func(context.Context) (job, error)) error {
	finished, err := start(ctx)
	for err == nil {
		var done bool
		if done, err = finished(); done || err != nil {
			break
		}
		err = sleep(ctx, pollInterval)
	}
	return err
}

// awaitQuiet waits until the server's processes are nearly idle, if it can see them.
func (b *Bench) awaitQuiet(ctx context.Context) error {
	target := b.config.Target
	if len(target.Processes) == 0 {
		return nil
	}
	b.report(Settling, nil, "waiting for the server to go quiet")
	for began := time.Now(); time.Since(began) < patience; {
		before := target.read(ctx)
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
		if total(target.usage(before, target.read(ctx))).Cores < max(1, quietShare*float64(target.cores())) {
			break
		}
	}
	return nil
}
