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
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
)

const (
	// finishAttempts bounds the rounds of catching up at the end of a restore. One is usually
	// enough, and a few more cover a failover or a burst of deletes.
	finishAttempts = 30
	finishPause    = 200 * time.Millisecond
)

// Restore creates the collection and fills it. Until it has finished, gateways refuse to read or
// write the collection for anybody else, so no client sees it half full or with a deleted row.
// To call it is to accept the plan's gaps.
func (j Job) Restore(ctx context.Context, p *Plan) error {
	origin := &catalog.Origin{
		Root: p.Collection.Root(p.Cluster), Parent: p.Collection.ID.In(p.Cluster), BackupTime: p.Time,
		Phase: catalog.RestoreLoading, Follows: p.followedByTarget(), Namesakes: p.namesakesForTarget(),
	}
	like := *p.Collection
	if p.Cluster != p.cluster {
		like.SkipForeignAutoIDs()
	}
	def, err := j.Gateway.Create(ctx, j.Collection, like, origin)
	if err != nil {
		return err
	}
	err = j.loadKept(ctx, def, p)
	if err == nil {
		err = j.finish(ctx, def, p)
	}
	if err == nil {
		return nil
	}
	if p.ReplayedThrough != nil { // The gateway has been asked to open it, and clients may have written to it since.
		now, unknown := j.Gateway.Describe(ctx, j.Collection)
		if !errors.Is(unknown, failure.NotFound) && (unknown != nil || now.ID == def.ID && !now.Restoring()) {
			return fmt.Errorf("%w; unless 'tidewater status' shows collection %q as RESTORING, it has opened with all its rows: "+
				"repeat in it the deletes made after the times above", err, j.Collection)
		}
		p.ReplayedThrough = nil
	}
	return fmt.Errorf("%w; collection %q is incomplete: drop it and restore again", err, j.Collection)
}

func (j Job) loadKept(ctx context.Context, def *catalog.Collection, p *Plan) error {
	source := func(write func(*schema.Rows) error) error {
		return p.read(ctx, func(rows *schema.Rows) error {
			kept := &schema.Rows{}
			for i, key := range rows.Keys {
				if _, ok := p.kept[takedown.DigestOf(key)]; ok {
					kept.Append(rows.Row(i))
				}
			}
			if kept.Len() == 0 {
				return nil
			}
			return write(kept)
		})
	}
	done := int64(0)
	return j.load(ctx, def, source, func(n int) {
		done += int64(n)
		j.Progress(done, float64(done)/float64(len(p.kept)))
	})
}

// finish applies the deletes that were made during the load, and has the collection opened.
func (j Job) finish(ctx context.Context, def *catalog.Collection, p *Plan) error {
	var err error
	p.loaded = true
	for range finishAttempts {
		var done bool
		done, err = j.tryToFinish(ctx, def, p)
		retryable := errors.Is(err, failure.Unavailable) || errors.Is(err, failure.Unknown) || errors.Is(err, failure.Overloaded)
		if done || err != nil && !retryable {
			return err
		}
		if err := wait.Sleep(ctx, finishPause); err != nil {
			return err
		}
	}
	return errors.Join(errors.New("the restore could not catch up with the deletes made meanwhile"), err)
}

func (j Job) tryToFinish(ctx context.Context, def *catalog.Collection, p *Plan) (done bool, err error) {
	gaps, err := j.replayCluster(ctx, p, def.ID)
	if err != nil {
		return false, err
	}
	if len(gaps) > 0 {
		return false, failure.Unavailable.Errorf("deletes made in %s during the restore may be missing: %s", gaps[0].Name, gaps[0].Reason)
	}
	if err := j.Gateway.Delete(ctx, def, p.deletedSinceLoad); err != nil {
		return false, err
	}
	p.deletedSinceLoad = nil

	f := admin.Finish{
		Target: def.ID, Backup: p.Snapshot, Until: p.Until,
		Positions: map[catalog.GlobalID]hlc.Timestamp{}, Replayed: p.replayedByTarget(),
	}
	f.Drops = p.dropsAmong(f.Replayed)
	for id, s := range p.sources {
		f.Positions[id] = s.position
		if s.abandoned {
			f.Positions[id] = hlc.Max
		}
	}
	p.noteReplayed(f.Positions)
	finished, err := j.Gateway.FinishRestore(ctx, f)
	if err != nil || !finished.Done {
		return false, err
	}
	p.noteReplayed(finished.Positions)
	return true, nil
}

// noteReplayed sets ReplayedThrough from the positions up to which the target has had each source's deletes.
func (p *Plan) noteReplayed(positions map[catalog.GlobalID]hlc.Timestamp) {
	p.ReplayedThrough = map[string]hlc.Timestamp{}
	for id, s := range p.sources {
		if position := positions[id]; s.Cluster == p.cluster && !s.forgotten && position < p.Until {
			p.ReplayedThrough[s.Name] = position
		}
	}
}
