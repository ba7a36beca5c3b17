package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// finishAttempts bounds the rounds of catching up at the end of a restore. One is usually
	// enough, and a few more cover a failover or a burst of deletes.
	finishAttempts = 30
	finishPause    = 200 * time.Millisecond
	// deletesAtOnce bounds the keys in memory while a restore catches up.
	deletesAtOnce = 1 << 16
)

// Restore creates the collection and fills it. Until it has finished, gateways refuse to read or
// write the collection for anybody else, so no client sees it half full or with a deleted row.
// To call it is to accept the plan's gaps.
func (j Job) Restore(ctx context.Context, p *Plan) error {
	like := p.Settings.Target
	if p.Cluster != p.cluster {
		like.SkipForeignAutoIDs()
	}
	def, err := j.Gateway.Create(ctx, j.Collection, like, p.origin())
	if err != nil {
		return err
	}
	steps := []func(context.Context, *catalog.Collection, *Plan) error{j.installBans, j.storeSettled, j.restoreAudit, j.loadKept, j.restoreDeleteVersions, j.catchUpBans, j.finish, j.importLastBans}
	for i := 0; i < len(steps) && err == nil; i++ {
		err = steps[i](ctx, def, p)
	}
	if err == nil {
		j.resumeForwarding(ctx, def, p)
		p.countExpired()
		return nil
	}
	if p.ReplayedThrough != nil { // The gateway has been asked to open it, and clients may have written to it since.
		now, unknown := j.Gateway.Describe(ctx, j.Collection)
		if !errors.Is(unknown, failure.NotFound) && (unknown != nil || now.ID == def.ID && !now.Restoring()) {
			return fmt.Errorf("%w; unless 'tidewater status' shows collection %q as RESTORING, it has opened with all its rows: "+
				"repeat in it the bans made during the restore, and the deletes made after the times above", err, j.Collection)
		}
		p.ReplayedThrough = nil
	}
	return fmt.Errorf("%w; collection %q is incomplete: drop it and restore again", err, j.Collection)
}

// storeSettled moves the deletes that have been read to the target's list.
func (j Job) storeSettled(ctx context.Context, def *catalog.Collection, p *Plan) error {
	out := deletionWriter{store: func(file []byte) error { return j.Gateway.StoreSettled(ctx, def.ID, file) }}
	err := p.eachSettled(func(r row, deletions []deletion) error {
		p.hold(r, deletions)
		return out.add(deletions)
	})
	if err == nil {
		err = out.flush()
	}
	if err == nil {
		p.deletes.close()
	}
	return err
}

// deleteHeld deletes from the target the loaded rows that the deletes which have just been read hold.
func (j Job) deleteHeld(ctx context.Context, def *catalog.Collection, p *Plan) error {
	deletes := deleter{gateway: j.Gateway, def: def}
	err := p.eachSettled(func(r row, deletions []deletion) error {
		if !anyHas(deletions, held) || p.leftOut.has(r.number) {
			return nil
		}
		return deletes.add(ctx, r.key)
	})
	if err != nil {
		return err
	}
	return deletes.flush(ctx)
}

// deleter deletes, in batches, rows that a restore has loaded.
type deleter struct {
	gateway admin.Client
	def     *catalog.Collection
	keys    []schema.Key
}

func (d *deleter) add(ctx context.Context, key schema.Key) error {
	d.keys = append(d.keys, key)
	if len(d.keys) < deletesAtOnce {
		return nil
	}
	return d.flush(ctx)
}

func (d *deleter) flush(ctx context.Context) error {
	keys := d.keys
	d.keys = nil
	return d.gateway.Delete(ctx, d.def, keys)
}

func (j Job) loadKept(ctx context.Context, def *catalog.Collection, p *Plan) error {
	source := func(write func(*schema.Rows) error) error {
		number := uint64(0)
		return p.readRows(ctx, p.store, func(rows *schema.Rows) error {
			kept, visible := &schema.Rows{}, def.Visible(time.Now())
			for i := range rows.Len() {
				row := rows.Row(i)
				if !p.leftOut.has(number) {
					kept.Append(row)
				}
				if visible != nil && !visible.Match(row.Key, row.Attrs) { // This machine's clock only counts it.
					p.expired.add(number)
				}
				number++
			}
			if kept.Len() == 0 {
				return nil
			}
			return write(kept)
		})
	}
	done, total := int64(0), p.Restored()
	return j.load(ctx, def, source, func(n int, refused []schema.Key) {
		p.refused = append(p.refused, refused...)
		done += int64(n)
		j.Progress(done, float64(done)/float64(total))
	})
}

func (p *Plan) countExpired() {
	for number := range uint64(p.Rows) {
		if p.expired.has(number) && !p.leftOut.has(number) {
			p.Expired++
		}
	}
}

func retryable(err error) bool {
	return errors.Is(err, failure.Unavailable) || errors.Is(err, failure.Unknown) || errors.Is(err, failure.Overloaded)
}

// failingSince keeps the attempts of a step from multiplying the time for which each may wait for the store.
type failingSince struct{ first time.Time }

// tooLong notes how an attempt has ended, and reports whether attempts have been failing for blob.Patience.
func (f *failingSince) tooLong(err error) bool {
	if err == nil {
		f.first = time.Time{}
		return false
	}
	if f.first.IsZero() {
		f.first = time.Now()
	}
	return time.Since(f.first) >= blob.Patience
}

// retryStep repeats a step through a short fault. The step must be safe to repeat.
func retryStep(ctx context.Context, step func() error) error {
	var failing failingSince
	for attempt := 1; ; attempt++ {
		err := step()
		if !retryable(err) || attempt == finishAttempts || failing.tooLong(err) || wait.Sleep(ctx, finishPause) != nil {
			return err
		}
	}
}

// finish applies the deletes that were made during the load, and has the collection opened.
func (j Job) finish(ctx context.Context, def *catalog.Collection, p *Plan) error {
	var err error
	var failing failingSince
	for range finishAttempts {
		var done bool
		done, err = j.tryToFinish(ctx, def, p)
		if done || err != nil && !retryable(err) || failing.tooLong(err) {
			return err
		}
		if err := wait.Sleep(ctx, finishPause); err != nil {
			return err
		}
	}
	return errors.Join(errors.New("the restore could not catch up with the deletes made meanwhile"), err)
}

func (j Job) tryToFinish(ctx context.Context, def *catalog.Collection, p *Plan) (done bool, err error) {
	gaps, err := p.readCluster(ctx, def.ID)
	if err != nil {
		return false, err
	}
	if len(gaps) > 0 {
		return false, failure.Unavailable.Errorf("deletes made in %s during the restore may be missing: %s", gaps[0].Name, gaps[0].Reason)
	}
	if err := j.deleteHeld(ctx, def, p); err != nil {
		return false, err
	}
	if err := j.storeSettled(ctx, def, p); err != nil {
		return false, err
	}

	f := admin.Finish{Target: def.ID, Backup: p.Snapshot, Until: p.Until, Positions: map[catalog.GlobalID]hlc.Timestamp{}}
	for _, s := range p.sources.all {
		switch {
		case s.local && s.abandoned:
			f.Positions[s.GlobalID()] = hlc.Max
		case s.local:
			f.Positions[s.GlobalID()] = s.position
		}
	}
	p.noteReplayed(f.Positions)
	finished, err := j.Gateway.FinishRestore(ctx, f)
	if err != nil || !finished.Done {
		return false, err
	}
	p.noteReplayed(finished.Positions)
	p.Uncounted = j.holdLastDeletes(ctx, def, p, finished.Positions)
	return true, nil
}

// holdLastDeletes counts and lists the rows that the gateway deleted as it opened the target, up to the positions that it reached.
func (j Job) holdLastDeletes(ctx context.Context, def *catalog.Collection, p *Plan, reached map[catalog.GlobalID]hlc.Timestamp) error {
	for _, s := range p.sources.all {
		through := reached[s.GlobalID()]
		if !s.local || s.abandoned || through <= s.position {
			continue
		}
		add := p.adder(s, collectionOf(s.Relative))
		reading, err := j.Gateway.Takedowns(ctx, s.ID, s.position, eachEntry(func(e takedown.Entry) error {
			if e.Time > through {
				return nil
			}
			return add(e)
		}))
		if err != nil {
			return err
		}
		if len(reading.Gaps) > 0 && reading.Gaps[0].After < through {
			return fmt.Errorf("the last deletes in %s cannot be read again", s.Name)
		}
	}
	return j.storeSettled(ctx, def, p)
}

// noteReplayed sets ReplayedThrough from the positions up to which the target has had each source's deletes.
func (p *Plan) noteReplayed(positions map[catalog.GlobalID]hlc.Timestamp) {
	p.ReplayedThrough = map[string]hlc.Timestamp{}
	for _, s := range p.sources.all {
		if position := positions[s.GlobalID()]; s.local && position < p.Until {
			p.ReplayedThrough[s.Name] = position
		}
	}
}
