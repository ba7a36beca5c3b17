package backup

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/data/record"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

var errFirstBatchRead = errors.New("no more batches are wanted")

// inRecordedOrder returns the files of an import with auto IDs in the order in which the cluster may know their rows. Below
// compat.Audited it recorded only whole batches, which depend on the order, and those releases had another. In any other order
// a repeat would add every row again, even those that have been taken down. Rows without keys replace none, so either is right.
func (x Import) inRecordedOrder(ctx context.Context, importer *admin.Importer, def *catalog.Collection, options record.Options) (*dataset.Dataset, error) {
	former := x
	former.Data = x.Data.InFormerOrder()
	if former.Data == nil {
		return x.Data, nil
	}
	progress, first := newImportProgress(def.ID, ResumePoint{}), admin.Batch{Whole: rand.Uint64(), AsOf: x.AsOf.Time}
	_ = former.batches(def, options, progress, func(*schema.Rows) error { // A batch with a bad row is on no record, and the import will report that.
		first = progress.nameOfNext(x.AsOf.Time)
		return errFirstBatchRead
	})
	recorded, err := importer.MayHaveWhole(ctx, def, first)
	if recorded {
		return former.Data, err
	}
	return x.Data, err
}
