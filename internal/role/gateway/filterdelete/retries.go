package filterdelete

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/filter"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// This file keeps a resent delete from removing rows that were written after its call had ended.

// FirstSnapshot is the Strong snapshot that an attempt asks for as soon as it arrives. The attempt need not
// delete a row that is written after it. The request runs beside the attempt, so that it delays no challenge.
type FirstSnapshot struct {
	arrived time.Time
	at      hlc.Timestamp // set before done is closed
	done    chan struct{}
	cancel  context.CancelFunc
}

// TakeFirstSnapshot asks for the snapshot. The caller must call Stop.
func TakeFirstSnapshot(ctx context.Context, g Gateway, id catalog.ID, arrived time.Time) *FirstSnapshot {
	raceEnds := arrived.Add(protocol.RaceWindow)
	ctx, cancel := context.WithDeadline(ctx, raceEnds)
	f := &FirstSnapshot{arrived: arrived, done: make(chan struct{}), cancel: cancel}
	go func() {
		defer close(f.done)
		at, err := g.Now(ctx, id)
		if err == nil && time.Now().Before(raceEnds) {
			f.at = at
		}
	}()
	return f
}

// Wait returns the snapshot, or zero if it did not come within protocol.RaceWindow of the attempt's arrival.
func (f *FirstSnapshot) Wait() hlc.Timestamp {
	<-f.done
	return f.at
}

// Stop ends the request.
func (f *FirstSnapshot) Stop() {
	f.cancel()
	<-f.done
}

// watchOthers prepares for another attempt at the same call to run beside this one.
func (d *deletion) watchOthers() {
	d.others = shardclient.Retry{
		Earliest: time.Now().Add(protocol.RaceWindow), Fingerprint: d.Retry.Fingerprint,
		GuardFlags: protocol.GuardFlags{Unkeyed: true, DryRun: true},
	}
	d.began = d.Start.Wait()
	if d.began == 0 {
		// Nothing shows which rows are newer than this attempt, so any call that has ended since its arrival stops it.
		d.others.Earliest = d.Start.arrived
	}
}

// checkAge returns shardclient.ErrSuperseded if the call may have run to its end before. It also does if the
// attempt may be late, since any row that it would find may then be newer than it is.
func (d *deletion) checkAge(ctx context.Context, retry shardclient.Retry) error {
	if retry.Late {
		return failure.Invalid.Errorf("%w: this delete may have been held up", shardclient.ErrSuperseded)
	}
	if retry.ResentSince.IsZero() {
		return nil
	}
	retry.DryRun = true
	_, err := d.gateway.Write(ctx, d.Collection.ID, gateway.Mutation{Confirm: true, Retry: retry})
	return err
}

// checkOthers returns shardclient.ErrSuperseded if another attempt at the call may have ended while this one was
// running. The caller has then moved on, and the rows that this one has just found may be its later writes.
func (d *deletion) checkOthers(ctx context.Context) error {
	now := time.Now()
	if d.others.Fingerprint == 0 || !now.After(d.others.Earliest) {
		return nil
	}
	d.others.Began = d.began
	_, err := d.gateway.Write(ctx, d.Collection.ID, gateway.Mutation{Confirm: true, Retry: d.others})
	d.others.Earliest = now // A long delete must not need the shards to remember back to its start.
	return err
}

// dropCovered returns the keys for which no identical call has done this one's work. The shards would go on skipping the others.
func (d *deletion) dropCovered(ctx context.Context, keys []schema.Key) ([]schema.Key, error) {
	if d.others.Fingerprint == 0 || len(keys) == 0 {
		return keys, nil
	}
	ask := shardclient.Retry{Fingerprint: d.others.Fingerprint, GuardFlags: protocol.GuardFlags{Unkeyed: true, DryRun: true, Began: d.began}}
	_, covered, err := d.gateway.WriteIf(ctx, d.Collection.ID, gateway.Mutation{Deletes: keys, Retry: ask}, protocol.Condition{UnchangedSince: d.began})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(covered, schema.Key.Compare)
	return without(keys, covered), nil
}

// NoneMatch reports whether it is known that no live row passes a filter, nor any whose copy may be owed. If the read fails, a
// resent delete is therefore not repeated. A new call still is, so takedowns do not depend on the query nodes.
func NoneMatch(ctx context.Context, g Gateway, id catalog.ID, which *filter.Expr, replaced *Rows) bool {
	if !noneOwed(ctx, g, id, replaced) { // This comes first, so that the read below finds a copy that lands meanwhile.
		return false
	}
	answer, err := g.Read(ctx, id, gateway.Query{Requests: []read.Request{read.Scan(which, 1)}})
	return err == nil && len(answer.Results[0].Hits) == 0
}
