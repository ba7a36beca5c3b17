// Package backup copies collections out of a cluster and back in: as one Parquet
// file, or as a backup, which is several and a copy of the record of takedowns.
//
// Invariant: a restored collection opens only once it has the bans of every collection that shares
// its rows, and every delete there that its backup did not know of. The only exceptions are intervals
// that were shown to the operator, who accepted them. Each row is restored, held or banned: see rule.go.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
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
			w, err = parquetio.NewWriter(out, s.Collection)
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

// Import upserts a file's rows, in order, after those that an earlier attempt has done. It returns the
// point up to which they are certainly done, which is where to resume after an error.
// It leaves out each row whose key is banned, and passes that key to banned.
func (j Job) Import(ctx context.Context, file *parquetio.File, skip ResumePoint, banned func(schema.Key)) (ResumePoint, error) {
	def, err := j.Gateway.Describe(ctx, j.Collection)
	switch missing := errors.Is(err, failure.NotFound); {
	case missing && file.Collection != nil:
		like := file.Collection.ImportedAt(hlc.At(time.Now()))
		err = like.SkipImportedKeys(file.Keys)
		if err == nil {
			def, err = j.Gateway.Create(ctx, j.Collection, like, nil)
		}
	case missing:
		err = fmt.Errorf("%w; create it first, since only a file from 'tidewater export' says how", err)
	case err == nil && def.Restoring():
		err = fmt.Errorf("collection %q is being restored", def.Name)
	case err == nil && def.Schema.AutoID:
		safe := false
		if file.Collection != nil {
			safe, err = def.MayImport(file.Collection, file.Keys)
		}
		if err == nil && !safe {
			err = fmt.Errorf("collection %q chooses its own IDs, which could collide with the file's; import into a new one", def.Name)
		}
	}
	if err != nil {
		return skip, err
	}
	progress := newImportProgress(def.ID, skip)
	source := func(write func(*schema.Rows) error) error {
		err := file.Read(&def.Schema, func(rows *schema.Rows) error { return progress.read(rows, write) })
		return cmp.Or(err, progress.end())
	}
	err = j.load(ctx, def, source, func(_ int, refused []schema.Key) {
		for _, key := range refused {
			banned(key)
		}
		progress.wrote()
		j.Progress(progress.done.Rows, float64(progress.done.Rows)/float64(file.Rows))
	})
	return progress.done, err
}

// load writes one batch at a time, so that the last row with a key wins, while the
// next is being read. A fault in the source stops it after the batches before.
// It tells wrote the size of each batch, and the keys of the rows in it that were left out as banned.
func (j Job) load(ctx context.Context, def *catalog.Collection, source func(write func(*schema.Rows) error) error, wrote func(rows int, banned []schema.Key)) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *schema.Rows, 1)
	group.Go(func() error {
		for rows := range batches {
			banned, err := j.Gateway.Write(ctx, def, rows)
			if err != nil {
				return err
			}
			wrote(rows.Len(), banned)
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
