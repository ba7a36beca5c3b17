package backup

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// importWidth is how many batches of an import may await their answers. See journal/performance/import-and-iterators.md.
const importWidth = 6

// A sender writes a batch, and returns the keys of the rows that it left out as banned.
type sender func(context.Context, *catalog.Collection, *schema.Rows) ([]schema.Key, error)

// loader writes batches while the next are being read. Batches that share a key are never sent together, so the last row with a key wins.
type loader struct {
	send  sender
	def   *catalog.Collection
	width int // the most batches that are sent together
	// wrote is told of each batch in order: its size, and the keys of the rows in it that were left out as banned.
	wrote func(rows int, banned []schema.Key)

	sent []*sentBatch // oldest first
}

// sentBatch is a batch whose answer has not been passed on.
type sentBatch struct {
	rows     int
	keys     map[schema.Key]bool
	answered chan struct{} // closed once the rest is set
	banned   []schema.Key
	err      error
}

// load writes one batch at a time.
func (j Job) load(ctx context.Context, def *catalog.Collection, source func(write func(*schema.Rows) error) error, wrote func(rows int, banned []schema.Key)) error {
	return (&loader{send: j.Gateway.Write, def: def, width: 1, wrote: wrote}).run(ctx, source)
}

// run writes a source's batches. A fault in the source stops it after the batches before.
func (l *loader) run(ctx context.Context, source func(write func(*schema.Rows) error) error) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *schema.Rows, 1)
	group.Go(func() error { return l.sendAll(ctx, batches) })
	err := source(func(rows *schema.Rows) error {
		select {
		case batches <- rows:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	close(batches)
	if failed := group.Wait(); failed != nil {
		return failed
	}
	return err
}

func (l *loader) sendAll(ctx context.Context, batches <-chan *schema.Rows) error {
	var sends sync.WaitGroup
	defer sends.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var next *schema.Rows
	for batches != nil || len(l.sent) > 0 {
		var answered <-chan struct{}
		if len(l.sent) > 0 {
			answered = l.sent[0].answered
		}
		incoming := batches
		if next != nil {
			incoming = nil
		}
		select {
		case next = <-incoming:
			if next == nil {
				batches = nil
			}
		case <-answered:
			oldest := l.sent[0]
			if oldest.err != nil {
				return oldest.err
			}
			l.sent = l.sent[1:]
			l.wrote(oldest.rows, oldest.banned)
		}
		if next != nil && l.maySend(next) {
			b, rows := l.add(next), next
			sends.Go(func() {
				b.banned, b.err = l.send(ctx, l.def, rows)
				close(b.answered)
			})
			next = nil
		}
	}
	return nil
}

func (l *loader) maySend(rows *schema.Rows) bool {
	return len(l.sent) < l.width && !slices.ContainsFunc(l.sent, func(b *sentBatch) bool {
		return slices.ContainsFunc(rows.Keys, func(key schema.Key) bool { return b.keys[key] })
	})
}

func (l *loader) add(rows *schema.Rows) *sentBatch {
	b := &sentBatch{rows: rows.Len(), keys: make(map[schema.Key]bool, rows.Len()), answered: make(chan struct{})}
	for _, key := range rows.Keys {
		b.keys[key] = true
	}
	l.sent = append(l.sent, b)
	return b
}
