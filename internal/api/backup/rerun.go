package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

// maxDeletedSince keeps the command's memory to about 2 GB.
const maxDeletedSince = 50_000_000

// importRun keeps an import that is restarted or resumed from undoing the deletes made since its first run began.
type importRun struct {
	admin.Importer
	id      *admin.ImportID // nil until the first batch has been read
	deleted map[takedown.Digest]bool
}

// begin takes each batch that is read, and acts on the first.
func (r *importRun) begin(ctx context.Context, def *catalog.Collection, batch *schema.Rows) error {
	if r.id != nil {
		return nil
	}
	id := admin.ImportID{Collection: def.ID, FirstBatch: xxhash.Sum64(codec.Marshal(batch))}
	earlier, err := r.Client.BeginImport(ctx, id)
	if err == nil && earlier != 0 {
		err = r.readDeletes(ctx, def.ID, earlier)
	}
	if err == nil {
		r.id = &id
	}
	return err
}

func (r *importRun) readDeletes(ctx context.Context, id catalog.ID, since hlc.Timestamp) error {
	r.deleted = map[takedown.Digest]bool{}
	reading, err := r.Client.Takedowns(ctx, id, since, func(entries []takedown.Entry) error {
		for _, entry := range entries {
			r.deleted[entry.Key] = true
		}
		if len(r.deleted) > maxDeletedSince {
			return fmt.Errorf("over %d keys have been deleted since these files' import first began; import newer files", maxDeletedSince)
		}
		return nil
	})
	if err == nil && slices.ContainsFunc(reading.Gaps, func(gap takedown.Interval) bool { return gap.Through == hlc.Max }) {
		return errors.New("the collection's logs do not say what has been deleted since this import first began; try again")
	}
	return err
}

// withoutDeleted returns the rows that may be written, and passes the others' keys to leftOut.
func (r *importRun) withoutDeleted(rows *schema.Rows, leftOut func(schema.Key)) *schema.Rows {
	if len(r.deleted) == 0 {
		return rows
	}
	kept := &schema.Rows{}
	for i, key := range rows.Keys {
		if r.deleted[takedown.DigestOf(key)] {
			leftOut(key)
		} else {
			kept.Append(rows.Row(i))
		}
	}
	return kept
}

func (r *importRun) end(ctx context.Context) error {
	if r.id == nil {
		return nil
	}
	return r.Client.EndImport(ctx, *r.id)
}
