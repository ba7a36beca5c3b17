// Package backup copies collections out of a cluster and back in: as one Parquet
// file, or as a backup, which is several and a copy of the record of takedowns.
//
// Invariant: a restored collection opens only once it has the bans of every collection that shares
// its rows, and every delete there that its backup did not know of. The only exceptions are intervals
// that were shown to the operator, who accepted them. Each row is restored, held or banned: see rule.go.
package backup

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/parquetio"
)

// Job is work on one collection.
type Job struct {
	Gateway    admin.Client
	Collection string
	// Progress is told how many rows are done, and what share that is.
	Progress func(rows int64, share float64)
}

// Export writes the collection as one Parquet file, and returns its timestamp.
func (j Job) Export(ctx context.Context, out io.Writer) (at hlc.Timestamp, rows int64, err error) {
	var s admin.Snapshot
	var w *parquetio.Writer
	begin := func() (err error) {
		if w == nil {
			w, err = parquetio.NewExportWriter(out, s.Collection)
			if err == nil {
				w.SetSnapshot(parquetio.Snapshot{Cluster: s.Cluster, Time: s.Time})
			}
		}
		return err
	}
	err = j.Gateway.Snapshot(ctx, j.Collection, &s, func(batch *schema.Rows, share float64) error {
		if err := begin(); err != nil {
			return err
		}
		rows += int64(batch.Len())
		defer j.Progress(rows, share)
		return w.Write(batch)
	})
	if err == nil {
		err = begin()
	}
	if err != nil {
		return 0, rows, err
	}
	return s.Time, rows, w.Close()
}

// load writes a source's rows. It tells wrote the size of each batch, and the keys of the rows in it that were left out as banned.
func (j Job) load(ctx context.Context, def *catalog.Collection, source func(write func(*schema.Rows) error) error, wrote func(rows int, banned []schema.Key)) error {
	return pipe(ctx, source, func(ctx context.Context, rows *schema.Rows) error {
		banned, err := j.Gateway.Write(ctx, def, rows)
		if err == nil {
			wrote(rows.Len(), banned)
		}
		return err
	})
}

// pipe sends one batch at a time, so that the last row with a key wins, while the
// next is being read. A fault in the source stops it after the batches before.
func pipe(ctx context.Context, source func(write func(*schema.Rows) error) error, send func(context.Context, *schema.Rows) error) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *schema.Rows, 1)
	group.Go(func() error {
		for rows := range batches {
			if err := send(ctx, rows); err != nil {
				return err
			}
		}
		return nil
	})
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
