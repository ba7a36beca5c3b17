package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

// maxImportPathBytes keeps a job small, since it is in every version of the catalog.
const maxImportPathBytes = 64 << 10

var errNotNew = failure.Invalid.Errorf("a bulk import needs a new, empty collection; 'tidewater import' adds rows to one that has had some")

// StartImport begins a bulk import into an empty collection, and returns its ID. From then on, every delete
// applies to the imported rows. Repeating the call while the job runs returns the same ID. The job's AsOf may be dataset.AsOfNow.
func (g *Gateway) StartImport(ctx context.Context, id catalog.ID, job catalog.Import) (int64, error) {
	if err := checkImportPaths(job.Paths); err != nil {
		return 0, err
	}
	current, err := g.CurrentCatalog(ctx)
	if err != nil {
		return 0, err
	}
	if def := current.Get(id); def == nil || !def.Importing() {
		if err := g.checkEmpty(ctx, id); err != nil {
			return 0, err
		}
		if err := g.dateImport(ctx, current, id, &job); err != nil {
			return 0, err
		}
	}
	err = g.change(ctx, func(c *catalog.Catalog) error {
		def := c.Get(id)
		if def == nil || def.Dropping() || current.Get(id) == nil {
			return failure.NotFound.Errorf("the collection has been dropped")
		}
		for _, original := range c.Collections {
			if original.Naming.Successor == def.ID && !original.Dropping() {
				return failure.Invalid.Errorf("collection %q is the successor of %q, whose earlier deletes a bulk import would undo", def.Name, original.Name)
			}
		}
		active := cmp.Or(def.ActiveImport(), current.Get(id).ActiveImport())
		switch {
		case active == nil && def.FirstReadableView() != 0: // This may be a late retry, and the rows may have been taken down.
			return errNotNew
		case active == nil && def.NamedIn() != current.Get(id).NamedIn():
			return failure.Unavailable.Errorf("collection %q gained a name as the import began; try again", def.Name)
		case active == nil:
			added := job
			added.Created, added.AsOf = hlc.At(g.StampTime(def)), min(job.AsOf, job.Began)
			job.ID = c.AddImport(def, added)
		case slices.Equal(active.Paths, job.Paths) && active.Partition == job.Partition && active.AsOf == min(job.AsOf, active.Began):
			job.ID = active.ID
		default:
			return failure.Invalid.Errorf("bulk import %d is filling collection %q; one job must name all the files, and a repeated call the same options", active.ID, def.Name)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return job.ID, g.awaitImportStart(ctx, job.ID)
}

func checkImportPaths(paths []string) error {
	bytes := 0
	for _, path := range paths {
		if err := dataset.CheckStorePath(path); err != nil {
			return err
		}
		bytes += len(path)
	}
	if bytes == 0 || bytes > maxImportPathBytes {
		return failure.Invalid.Errorf("an import needs some paths, of up to %d bytes in all; one that ends in a slash stands for a whole folder", maxImportPathBytes)
	}
	return nil
}

// checkEmpty keeps an import from closing a collection that is in use. The coordinator checks again once it is closed.
func (g *Gateway) checkEmpty(ctx context.Context, id catalog.ID) error {
	v, err := g.View(ctx, id)
	if err != nil {
		return err
	}
	rows := v.StoredRows()
	if rows == 0 {
		rows, err = g.EstimateRows(ctx, id)
	}
	if rows > 0 {
		return errNotNew
	}
	return err
}

func (g *Gateway) awaitImportStart(ctx context.Context, id int64) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorPatience)
	defer cancel()
	for wait.Sleep(ctx, coordinatorPause) == nil {
		if _, job := g.State.Catalog().Import(id); job == nil || job.State != catalog.ImportPending {
			return nil
		}
	}
	return failure.Unknown.Errorf("bulk import %d is still pending, and will begin when the coordinator can seal the collection", id)
}

// ImportProgress asks the coordinator how far a running import has got.
func (g *Gateway) ImportProgress(ctx context.Context, id catalog.ID, job int64) protocol.ImportProgress {
	state, err := g.askCoordinator(ctx, protocol.Upkeep{Collection: id})
	if err != nil {
		return protocol.ImportProgress{Obstacle: "the coordinator cannot be reached: " + err.Error()}
	}
	if state.Import == nil || state.Import.Job != job {
		return protocol.ImportProgress{}
	}
	return *state.Import
}

// EachImportedKey visits the keys of a bulk import's rows that are still there, among those of any later rows. It fails while a job runs.
func (g *Gateway) EachImportedKey(ctx context.Context, def *catalog.Collection, visit func([]schema.Key) error) error {
	if def.Importing() {
		return failure.Unavailable.Errorf("a bulk import is filling collection %q", def.Name)
	}
	return g.eachKeyPage(ctx, def, visit)
}

// refuseRowsIfImporting lets a write through during a bulk import only if it has no rows.
func (g *Gateway) refuseRowsIfImporting(ctx context.Context, def *catalog.Collection, parts []schema.Write) error {
	if !def.Importing() || !slices.ContainsFunc(parts, func(part schema.Write) bool { return part.Rows.Len() > 0 }) {
		return nil
	}
	return g.RefuseIfImporting(ctx, def)
}
