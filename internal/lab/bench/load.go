package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/lab/rendezvous"
)

const (
	// defaultLoaders calls in flight carry 100,000 rows a second, at 0.3 s each.
	defaultLoaders = 32
	floatsPerBatch = 128 << 10 // half a megabyte a call
	// patience is how long a server may refuse one batch, or stay busy after its
	// jobs are done, before the benchmark stops waiting.
	patience      = 5 * time.Minute
	pollInterval  = 200 * time.Millisecond
	progressEvery = 2 * time.Second
	// loadTimeout ends one attempt at a batch, so that a stopped gateway does not hold it.
	loadTimeout = 30 * time.Second
)

func (b *Bench) prepare(ctx context.Context) error {
	if !b.settled {
		if err := b.load(ctx); err != nil {
			return err
		}
		if err := b.meeting.ByFirst(ctx, b.settle); err != nil {
			return err
		}
		b.settled = true
	}
	if err := errors.Join(b.save(), b.openLedger()); err != nil {
		return err
	}
	return b.meeting.ByFirst(ctx, b.awaitQuiet)
}

func (b *Bench) openLedger() (err error) {
	loaded := b.part.share(b.config.Catalogue.Rows)
	if b.config.StateFile == "" {
		b.ledger = newLedger(loaded)
		return nil
	}
	b.diary, b.ledger, err = openDiary(b.config.StateFile+diarySuffix, loaded)
	return err
}

// loading is how far a part has got.
type loading struct {
	loaded    atomic.Int64 // the server has all the rows below this
	retries   atomic.Int64
	lastError atomic.Pointer[error]
}

// load fills a new collection with the catalogue's first rows, or finishes
// filling an old one.
func (b *Bench) load(ctx context.Context) error {
	rows := b.config.Catalogue.Rows
	if rows < b.part.Count {
		return fmt.Errorf("the catalogue needs at least one row for each part, not %d", rows)
	}
	if !b.restored {
		if err := b.meeting.ByFirst(ctx, b.driver.recreate); err != nil {
			return fmt.Errorf("creating collection %q: %w", b.config.Collection, err)
		}
		if err := b.discardDiary(); err != nil {
			return err
		}
	}
	if b.config.Import.Store != nil {
		if err := b.importRows(ctx); err != nil {
			return fmt.Errorf("importing: %w", err)
		}
	}
	var l loading
	l.loaded.Store(int64(b.loaded))
	group, ctx := errgroup.WithContext(ctx)
	sent := make(chan struct{})
	group.Go(func() error {
		err := b.sendRows(ctx, &l)
		if err == nil {
			close(sent)
		}
		return err
	})
	group.Go(func() error { return b.followLoad(ctx, &l, sent) })
	return group.Wait()
}

// discardDiary removes the diary of any earlier collection.
func (b *Bench) discardDiary() error {
	if b.config.StateFile == "" {
		return nil
	}
	return os.RemoveAll(b.config.StateFile + diarySuffix)
}

// sendRows writes the part's rows from loaded on, and raises it as they arrive.
func (b *Bench) sendRows(ctx context.Context, l *loading) error {
	loaded := &l.loaded
	rows, batch := b.part.share(b.config.Catalogue.Rows), max(1, floatsPerBatch/b.source.Dim())
	var (
		mu    sync.Mutex        // guards early, and changes to loaded
		early = map[int64]int{} // the length of each batch that has arrived above loaded
	)
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(b.config.Loaders, defaultLoaders))
	for first := int(loaded.Load()); first < rows && sending.Err() == nil; first += batch {
		group.Go(func() error {
			count := min(batch, rows-first)
			if err := b.loadBatch(sending, l, first, count); err != nil {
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
func (b *Bench) followLoad(ctx context.Context, l *loading, sent <-chan struct{}) error {
	type mark struct {
		at   time.Time
		rows int
	}
	var marks []mark // of each report
	for rows := b.config.Catalogue.Rows; ; {
		b.loaded = int(l.loaded.Load())
		if err := b.save(); err != nil {
			return err
		}
		counts, err := rendezvous.Pool(ctx, b.meeting, b.loaded)
		if err != nil {
			return err
		}
		all := 0
		for _, count := range counts {
			all += count
		}
		marks = append(marks, mark{time.Now(), all})
		since := func(m mark) float64 { return float64(all-m.rows) / max(time.Since(m.at), time.Microsecond).Seconds() }
		note := fmt.Sprintf("%d of %d rows, %.0f a second", all, rows, since(marks[0]))
		if lately := len(marks) - 1 - int(remindEvery/progressEvery); lately > 0 {
			note += fmt.Sprintf(", lately %.0f", since(marks[lately]))
		}
		if retries := l.retries.Swap(0); retries > 0 {
			note += fmt.Sprintf("; %d retries here: %v", retries, *l.lastError.Load())
		}
		b.report(Loading, nil, "%s", note)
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

// batch returns count of the part's rows, from first on.
func (b *Bench) batch(first, count int) (ids []int64, vectors []float32, attrs []*schemapb.FieldData) {
	ids, vectors = make([]int64, count), make([]float32, 0, count*b.source.Dim())
	rows := make([]uint32, count)
	for i := range ids {
		rows[i] = uint32(first + i)
		ids[i] = b.part.key(rows[i])
		vectors = b.source.AppendRow(vectors, uint64(first+i))
	}
	return ids, vectors, b.attrs.columns(rows, vectors)
}

// loadBatch writes count rows, backing off while the server pushes back.
func (b *Bench) loadBatch(ctx context.Context, l *loading, first, count int) error {
	ids, vectors, attrs := b.batch(first, count)
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	put := func(mayExist bool) error {
		ctx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		_, err := b.driver.put(ctx, ids, vectors, attrs, mayExist)
		if err != nil {
			l.lastError.Store(&err)
			l.retries.Add(1)
		}
		return err
	}
	err := put(b.restored)
	for pause := 20 * time.Millisecond; err != nil && wait.Sleep(ctx, pause) == nil; pause = min(2*pause, time.Second) {
		err = put(true)
	}
	return err
}
