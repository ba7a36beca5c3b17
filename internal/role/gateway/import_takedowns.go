package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/dataset"
)

// Index nodes judge a bulk import's rows by the object store alone. This file tells them which records to read, and completes those.

// dateImport fills in a new job's Began, Remembered and Earlier.
func (g *Gateway) dateImport(ctx context.Context, current *catalog.Catalog, id catalog.ID, job *catalog.Import) (err error) {
	def := current.Get(id)
	if def == nil {
		return ErrDropped
	}
	job.Began, err = g.ImportStart(ctx, def)
	if err != nil {
		return err
	}
	if job.AsOf != dataset.AsOfNow && job.AsOf > max(job.Began, hlc.At(failpoint.Wall())).Add(dataset.MaxAsOfLead) {
		return failure.Invalid.Errorf("as_of is %s, but it is only %s in the cluster; check the time and its zone",
			job.AsOf.Time().UTC().Format(time.RFC3339), job.Began.Time().UTC().Format(time.RFC3339))
	}
	job.Remembered = catalog.Remembered(job.Began, current.EffectiveHorizon(failpoint.Wall()))
	if def.Schema.AutoID || job.AsOf == dataset.AsOfNow {
		return nil
	}
	history, err := g.history.Through(ctx, g.Store, current.Version)
	if err != nil {
		return err
	}
	// The holders are not chosen by AsOf, since a drop is dated by a gateway's clock, which may have been slow.
	for _, t := range current.EarlierHolders(def, history, job.Remembered, g.Net.Cluster()) {
		if t.Through <= job.AsOf {
			continue
		}
		sealed, err := g.RecordDeletes(ctx, t.Holder.ID)
		if err != nil {
			return fmt.Errorf("cannot find the takedowns in %q, which this import must not undo: %w", t.Holder.Name, err)
		}
		job.Earlier = append(job.Earlier, t.Holder.DeletesIn(t.After, min(t.Through, sealed)))
	}
	return nil
}

// RecordDeletes puts a collection's acknowledged deletes in its record of takedowns. It returns the time until which that is then complete.
func (g *Gateway) RecordDeletes(ctx context.Context, id catalog.ID) (hlc.Timestamp, error) {
	def := g.State.Catalog().Get(id)
	if def == nil {
		return hlc.Max, nil
	}
	if def.Dropping() {
		return hlc.Max, g.FinishDrop(ctx, def)
	}
	now, err := g.presentIn(ctx, id)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorPatience)
	defer cancel()
	for {
		state, err := g.Upkeep(ctx, protocol.Upkeep{Collection: id, Seal: now})
		if err != nil || state.Sealed {
			return now, err
		}
		if wait.Sleep(ctx, coordinatorPause) != nil {
			return 0, failure.Unavailable.Errorf("its newest deletes have yet to be sealed; try again")
		}
	}
}
