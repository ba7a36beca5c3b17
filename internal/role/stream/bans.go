package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/role/stream/shard"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
)

// banTimeout bounds one attempt to load or compact a shard's part of the ledger.
const banTimeout = 5 * time.Minute

// repairInSeal is how long a seal waits for a repair of the ledger.
const repairInSeal = 3 * time.Second

var errBansLost = errors.New("the object store lacks a ban that the log has sealed, so it has lost a file or was rolled back; " +
	"put the file back, or run tidewater bans sync with a place that has a copy; failing both, delete bans/NAME/tallies/ in the store and repeat the bans, newest first")

// shardBans is a replica's part of its collection's ledger of bans.
type shardBans struct {
	ledger ban.Ledger
	keys   ban.Range

	checkInherited sync.Once
	inherited      bool // the ledger may have had records when the replica first opened

	loadError  atomic.Pointer[error] // of the last attempt at a load that has not finished, or nil
	compacting atomic.Bool
	loss       atomic.Pointer[ban.Loss]  // that the last check could not repair, or nil
	repair     atomic.Pointer[banRepair] // the last, or nil
}

// inheritsBans returns a shard.Config's InheritsBans. Only the first call reads the store,
// since whatever the ledger gains afterwards comes from the shard's own log.
func (r *runner) inheritsBans(ctx context.Context) bool {
	r.bans.checkInherited.Do(func() {
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		empty, _ := r.bans.ledger.Empty(ctx, r.bans.keys) // The load reports an error that lasts.
		r.bans.inherited = !empty
	})
	return r.bans.inherited
}

// banLoader returns a shard.Config's LoadBans. A load is tried until it succeeds, or ctx ends, or another is asked for.
func (r *runner) banLoader(ctx context.Context) shard.LoadBans {
	cancelLast := func() {}
	return func(expected []ban.Record, done func(*ban.Set)) {
		cancelLast()
		ctx, cancel := context.WithCancel(ctx)
		cancelLast = cancel
		go func() { // Nothing waits for this, since a store in a folder that hangs ignores the context.
			repaired := false
			for pause := reopenEvery; ; pause = min(2*pause, time.Second) {
				set, err := r.loadBans(ctx, expected)
				if errors.Is(err, ban.ErrLost) && !repaired {
					repairErr := r.repairBans(ctx) // The log and its snapshot may have what is lost.
					repaired = repairErr == nil || errors.Is(repairErr, ban.ErrLost)
				}
				if ctx.Err() != nil {
					return
				}
				if err == nil {
					r.bans.loadError.Store(nil)
					r.offer(0, func(*shard.Replica, shard.Now) { done(set) })
					return
				}
				if r.bans.loadError.Swap(&err) == nil {
					r.log.Warn("cannot read the shard's bans, and will keep trying", "error", err)
				}
				_ = wait.Sleep(ctx, pause)
			}
		}()
	}
}

func (r *runner) loadBans(ctx context.Context, expected []ban.Record) (set *ban.Set, err error) {
	defer r.server.Panics.Recover(r.collection, "a load of bans", &err)
	ctx, cancel := context.WithTimeout(ctx, banTimeout)
	defer cancel()
	set, err = r.bans.ledger.LoadWhole(ctx, r.bans.keys)
	if err == nil && slices.ContainsFunc(expected, func(x ban.Record) bool { return !set.Has(x) }) {
		err = errBansLost
	}
	return set, err
}

// sealedBans returns a shard's part of the ledger, or nil if it cannot be read.
func (s *Server) sealedBans(ctx context.Context, id catalog.ShardID) *ban.Set {
	r, err := s.runner(id)
	if err != nil {
		return nil
	}
	set, err := r.loadBans(ctx, nil)
	if err != nil {
		r.log.Warn("cannot read the shard's bans", "error", err)
		return nil
	}
	return set
}

// recordBans adds the bans among some changes to the ledger. No view may have those changes, and no dropped
// collection may leave the catalog, until it has succeeded. Small files are then merged in the background.
func (r *runner) recordBans(ctx context.Context, changes []*growing.Change) error {
	records := growing.Bans(changes)
	if len(records) == 0 {
		return nil
	}
	last := r.report()
	recount := last.loadingBans || last.segment == nil
	if recount { // The replica has no count that would keep these records from standing in for lost ones.
		if err := r.bans.ledger.Doubt(blob.UsingReserve(ctx), r.bans.keys); err != nil {
			return fmt.Errorf("checking bans: %w", err)
		}
	}
	if err := r.bans.ledger.Add(blob.UsingReserve(ctx), records); err != nil {
		return fmt.Errorf("storing bans: %w", err)
	}
	if err := r.tallyBans(blob.UsingReserve(ctx), changes[len(changes)-1].Time, len(records)); err != nil {
		return fmt.Errorf("counting bans: %w", err)
	}
	if r.bans.compacting.CompareAndSwap(false, true) {
		go func() { // It may outlive the replica, since the ledger does.
			defer r.bans.compacting.Store(false)
			if err := r.compactBans(context.WithoutCancel(ctx), recount); err != nil {
				r.log.Warn("cannot merge the files of bans; the next seal of a ban will try again", "error", err)
			}
		}()
	}
	return nil
}

// tallyBans stores the replica's count of the records up to a time, all of which the ledger has been given, and some just added.
// A count of the ledger's own would take new records for the ones that it has lost.
func (r *runner) tallyBans(ctx context.Context, through hlc.Timestamp, added int) error {
	last := r.report() // First, so that each later record that it counts is in the segment, unless it has been sealed.
	if last.segment == nil {
		return nil // The replica is not running.
	}
	later := growing.Bans(last.segment.Since(through))
	records := last.banRecords - len(later)
	if records <= 0 {
		return nil
	}
	// If an operator has deleted the tallies to give up a lost file, this one must not count records that only the replica has.
	counted, err := r.bans.ledger.HasTally(ctx, r.bans.keys)
	if err != nil {
		return err
	}
	if !counted && (records > added || last.loadingBans) {
		brief, cancel := context.WithTimeout(ctx, repairInSeal)
		_ = r.repairBans(brief) // The seal must go on, and watchBans tries again.
		cancel()
	}
	return r.bans.ledger.Tally(ctx, r.bans.keys, records, last.banChecksum-ban.ChecksumOf(later...))
}

// recountBans stands in for tallyBans while the replica is not running, or has yet to read the sealed records.
func (r *runner) recountBans(ctx context.Context) error {
	set, err := r.bans.ledger.LoadWhole(ctx, r.bans.keys)
	if err != nil {
		return err
	}
	return r.bans.ledger.Tally(ctx, r.bans.keys, set.Len(), set.Checksum())
}

func (r *runner) compactBans(ctx context.Context, recount bool) (err error) {
	defer r.server.Panics.Recover(r.collection, "a merge of bans", &err)
	ctx, cancel := context.WithTimeout(ctx, banTimeout)
	defer cancel()
	return cpu.Run(cpu.Compaction, func() error {
		ctx := blob.Gently(ctx)
		err := r.bans.ledger.Compact(ctx, r.bans.keys)
		if recount {
			err = errors.Join(err, r.recountBans(ctx))
		}
		return errors.Join(err, r.bans.ledger.PruneTallies(ctx, r.bans.keys))
	})
}

// banProblems lists the replicas that have failed to read their bans, or have found that the store lost some.
func (s *Server) banProblems() (problems []protocol.Problem) {
	for _, r := range s.all() {
		if err := r.bans.loadError.Load(); err != nil && r.report().loadingBans {
			problems = append(problems, protocol.Problem{Kind: "bans_unreadable", Detail: fmt.Sprintf(
				"shard %s cannot read its bans, and takes no rows while this node leads it: %v", r.name, *err)})
		}
		problems = append(problems, r.banRepairProblems()...)
	}
	return problems
}
