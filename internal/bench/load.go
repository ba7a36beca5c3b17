package bench

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	loaders        = 16
	floatsPerBatch = 128 << 10 // half a megabyte a call
	// patience is how long a server may refuse one batch, or stay busy after its
	// jobs are done, before the benchmark stops waiting.
	patience      = 5 * time.Minute
	pollInterval  = 200 * time.Millisecond
	progressEvery = 2 * time.Second
	// quietShare of its cores is what an idle server may use.
	quietShare = 0.1
)

func (b *Bench) prepare(ctx context.Context) error {
	if b.ledger == nil {
		if err := b.load(ctx); err != nil {
			return err
		}
		if err := b.meeting.byFirst(ctx, b.settle); err != nil {
			return err
		}
		b.ledger = newLedger(b.loaded)
	}
	return b.meeting.byFirst(ctx, func(ctx context.Context) error {
		if err := await(ctx, b.driver.serve); err != nil {
			return fmt.Errorf("loading segments: %w", err)
		}
		return b.awaitQuiet(ctx)
	})
}

// load fills a new collection with the catalogue's first rows, or finishes
// filling an old one.
func (b *Bench) load(ctx context.Context) error {
	rows := b.config.Catalogue.Rows
	if rows < b.part.Count {
		return fmt.Errorf("the catalogue needs at least one row for each part, not %d", rows)
	}
	if !b.restored {
		if err := b.meeting.byFirst(ctx, b.driver.recreate); err != nil {
			return fmt.Errorf("creating collection %q: %w", b.config.Collection, err)
		}
	}
	var loaded atomic.Int64
	loaded.Store(int64(b.loaded))
	group, ctx := errgroup.WithContext(ctx)
	sent := make(chan struct{})
	group.Go(func() error {
		err := b.sendRows(ctx, &loaded)
		if err == nil {
			close(sent)
		}
		return err
	})
	group.Go(func() error { return b.followLoad(ctx, &loaded, sent) })
	return group.Wait()
}

// sendRows writes the part's rows from loaded on, and raises it as they arrive.
func (b *Bench) sendRows(ctx context.Context, loaded *atomic.Int64) error {
	rows, batch := b.part.share(b.config.Catalogue.Rows), max(1, floatsPerBatch/b.source.Dim())
	var (
		mu    sync.Mutex        // guards early, and changes to loaded
		early = map[int64]int{} // the length of each batch that has arrived above loaded
	)
	group, loading := errgroup.WithContext(ctx)
	group.SetLimit(loaders)
	for first := int(loaded.Load()); first < rows && loading.Err() == nil; first += batch {
		group.Go(func() error {
			count := min(batch, rows-first)
			if err := b.loadBatch(loading, first, count); err != nil {
				return fmt.Errorf("loading rows from %d: %w", first, err)
			}
			mu.Lock()
			defer mu.Unlock()
			early[int64(first)] = count
			for at := loaded.Load(); early[at] > 0; at = loaded.Load() {
				loaded.Add(int64(early[at]))
				delete(early, at)
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// followLoad records and reports progress, until all the parts have finished.
func (b *Bench) followLoad(ctx context.Context, loaded *atomic.Int64, sent <-chan struct{}) error {
	began, rows, before := time.Now(), b.config.Catalogue.Rows, -1
	for {
		b.loaded = int(loaded.Load())
		if err := b.save(); err != nil {
			return err
		}
		counts, err := pool(ctx, b.meeting, b.loaded)
		if err != nil {
			return err
		}
		all := 0
		for _, count := range counts {
			all += count
		}
		if before < 0 {
			before = all
		}
		b.report(Loading, nil, "%d of %d rows, %.0f a second", all, rows, float64(all-before)/time.Since(began).Seconds())
		if all == rows {
			return nil
		}
		select {
		case <-time.After(progressEvery):
		case <-sent: // from now on the slower parts set the pace
		case <-ctx.Done():
		}
	}
}

// loadBatch writes count rows, backing off while the server pushes back.
func (b *Bench) loadBatch(ctx context.Context, first, count int) error {
	ids, vectors := make([]int64, count), make([]float32, 0, count*b.source.Dim())
	rows := make([]uint32, count)
	for i := range ids {
		rows[i] = uint32(first + i)
		ids[i] = b.part.key(rows[i])
		vectors = b.source.AppendRow(vectors, uint64(first+i))
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	attrs := b.attrs.columns(rows, vectors)
	_, err := b.driver.put(ctx, ids, vectors, attrs, b.restored)
	for pause := 20 * time.Millisecond; err != nil && wait.Sleep(ctx, pause) == nil; pause = min(2*pause, time.Second) {
		_, err = b.driver.put(ctx, ids, vectors, attrs, true)
	}
	return err
}

// settle brings the collection to the best shape that the server can give it.
func (b *Bench) settle(ctx context.Context) error {
	steps := []struct {
		name  string
		start func(context.Context) (job, error)
	}{
		{"sealing", b.driver.flush},
		{"indexing", b.driver.index},
		{"compacting", b.driver.compact},
		{"indexing what was compacted", b.driver.index},
	}
	if b.config.SkipCompaction {
		steps = steps[:2]
	}
	for _, step := range steps {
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
		err = wait.Sleep(ctx, pollInterval)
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
		if err := wait.Sleep(ctx, time.Second); err != nil {
			return err
		}
		if total(target.usage(before, target.read(ctx))).Cores < max(1, quietShare*float64(target.cores())) {
			break
		}
	}
	return nil
}
