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

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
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
