package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// Every replica has its shard's bans in memory, so it can store again those that the ledger has lost. See journal/log/repairing-bans.md.

const (
	// A leader checks its bans every banCheckEvery. A follower checks too, since its leader may have restarted and so lack them.
	banCheckEvery, followerBanCheckEvery = time.Minute, 3 * time.Minute
	banCheckTick                         = 5 * time.Second
	// banRepairShown is how long the node's status reports a repair.
	banRepairShown = time.Hour
)

// banRepair says that a replica has stored some records again.
type banRepair struct {
	records int
	at      time.Time
}

// watchBans checks the shard's part of the ledger now and then, until ctx ends. It reads the files only if their list has changed.
func (r *runner) watchBans(ctx context.Context) {
	passed := "" // the ledger's fingerprint when it was last found whole
	for last := time.Now(); wait.Sleep(ctx, banCheckTick) == nil; {
		status, every := r.report(), followerBanCheckEvery
		if status.leading {
			every = banCheckEvery
		}
		if status.banRecords == 0 {
			last = time.Now()
			continue
		}
		if time.Since(last) < every && failpoint.Hit("stream/bans-check-due") == nil {
			continue
		}
		last = time.Now()
		fingerprint, err := r.bans.ledger.Fingerprint(ctx)
		if err == nil && fingerprint != passed {
			err = cpu.Run(cpu.Compaction, func() error { return r.repairBans(blob.Gently(ctx)) })
		}
		if err == nil {
			passed = fingerprint
		} else if ctx.Err() == nil {
			r.log.Warn("cannot confirm that the object store has all the shard's bans", "error", err)
		}
	}
}

// repairBans stores again the sealed records that the replica has and the ledger lacks. It fails with ban.ErrLost if some are still missing.
func (r *runner) repairBans(ctx context.Context) (err error) {
	defer r.server.Panics.Recover(r.collection, "a check of bans", &err)
	ctx, cancel := context.WithTimeout(ctx, banTimeout)
	defer cancel()
	status, published := r.report(), r.server.State.View(r.id.Collection)
	def := r.server.State.Catalog().Get(r.id.Collection)
	if status.segment == nil || published == nil || def == nil {
		return errors.New("the replica does not yet know which of its bans are sealed")
	}
	// The view is read first, so the ledger has been given every record up to its frontier before it is loaded.
	unsealed := growing.Bans(status.segment.Since(published.Frontier))
	stored, loss := r.bans.ledger.LoadWhole(ctx, r.bans.keys)
	if loss != nil && !errors.Is(loss, ban.ErrLost) {
		return loss
	}
	unstored := slices.DeleteFunc(unsealed, stored.Has) // A seal may have stored some, and they must not stand in for lost ones.
	if loss == nil && stored.Len()+len(unstored) >= status.banRecords && !status.loadingBans {
		r.bans.loss.Store(nil)
		return nil
	}
	counted, err := r.bans.ledger.HasTally(ctx, r.bans.keys)
	if err != nil {
		return err
	}
	// Of two notes the earlier is kept, so the real one prevails if its file is ever put back.
	// A restore follows the bans that were made in related collections, so these are called this one's.
	note := ban.Note{
		Time: hlc.At(failpoint.Wall()), Caller: "tidewater", Reason: ban.LostReason,
		Root: string(def.Root(r.server.Net.Cluster())), Collection: def.Name,
	}
	lost, err := onReplica(ctx, r.server, r.id, func(replica *shard.Replica) ([]ban.Record, error) {
		return replica.LostBans(shard.BanRepair{
			Stored: stored, Sealed: r.ownFloor(replica, published.Frontier), Short: loss != nil, Uncounted: !counted, Note: note,
		}), nil
	})
	if err == nil {
		err = r.bans.ledger.Add(blob.UsingReserve(ctx), lost)
	}
	endsDoubts := loss != nil && !status.loadingBans
	if err == nil && endsDoubts {
		err = r.bans.ledger.EndDoubts(ctx, r.bans.keys)
	}
	if err != nil {
		r.noteBanLoss(loss)
		return err
	}
	if len(lost) > 0 {
		r.log.Warn("the object store had lost some of the shard's bans, and they have been stored again", "records", len(lost))
		r.bans.repair.Store(&banRepair{len(lost), time.Now()})
	}
	if len(lost) > 0 || endsDoubts {
		_, loss = r.bans.ledger.LoadWhole(ctx, r.bans.keys)
	}
	r.noteBanLoss(loss)
	return loss
}

// noteBanLoss takes the outcome of a load of the ledger.
func (r *runner) noteBanLoss(err error) {
	loss, lost := errors.AsType[*ban.Loss](err)
	if lost || err == nil {
		r.bans.loss.Store(loss)
	}
}

// banRepairProblems reports a loss that the replica could not repair, and for a while one that it has.
func (r *runner) banRepairProblems() (problems []protocol.Problem) {
	loss, repair := r.bans.loss.Load(), r.bans.repair.Load()
	if loss != nil && !r.report().loadingBans {
		problems = append(problems, protocol.Problem{Kind: "bans_lost", Detail: fmt.Sprintf("shard %s: %v", r.name, loss)})
	}
	if repair != nil && time.Since(repair.at) < banRepairShown {
		problems = append(problems, protocol.Problem{Kind: "bans_repaired", Detail: fmt.Sprintf(
			"the object store had lost %d bans and lifts of shard %s, and they have been stored again, some perhaps without their reasons; "+
				"find out what removed their files", repair.records, r.name)})
	}
	return problems
}
