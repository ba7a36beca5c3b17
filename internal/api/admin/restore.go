package admin

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// finishTimeout bounds the last step of a restore, on each side of the opening.
	finishTimeout = time.Minute
	// maxReplayAge is how long before the opening the last replay may have begun. A replay usually takes
	// tens of milliseconds. The limit doubles each time that it is missed, so a slow store only delays the opening.
	maxReplayAge = 3 * time.Second
	// repeatWithin is for how long a gateway stays ready for a failed last step to be repeated.
	repeatWithin = 15 * time.Second
	// maxFinalRounds bounds the rounds of replay after a collection opens. Under a steady
	// stream of deletes there may never be a round that finds none.
	maxFinalRounds = 4
)

// errBehind means that the caller of FinishRestore must replay more deletes from the store.
var errBehind = errors.New("the gateway's copy of the growing segments lacks some deletes that have not been replayed")

var errStaleReplay = errors.New("the last replay of deletes is too old to open the collection on")

var errDroppedDuringRestore = failure.NotFound.Errorf("the collection was dropped during its restore")

// Finish asks a gateway to open a restored collection to clients.
type Finish struct {
	Target catalog.ID
	Backup Snapshot
	// Positions says up to when each relative's deletes have been applied to the target.
	// It is hlc.Max for one from which no more are wanted.
	Positions map[catalog.GlobalID]hlc.Timestamp
	// No delete later than Until is replayed.
	Until hlc.Timestamp

	// catchUpOnly marks a replay that no restore command is waiting for. It applies nothing once the target has caught up.
	catchUpOnly bool
}

// position returns up to when a relative's deletes have been applied, if the restore knows of it.
func (f Finish) position(r Relative) (hlc.Timestamp, bool) {
	position, known := f.Positions[r.GlobalID()]
	if !known && f.catchUpOnly && f.Backup.Replaced(r) { // An older program opened the target.
		return hlc.Max, true
	}
	return position, known
}

// Finished is the answer to Finish.
type Finished struct {
	// Done is false if the positions were too old for the gateway's mirrors. The caller must
	// then catch up through Takedowns and call again.
	Done bool
	// Positions are those of the request, as the gateway has advanced them.
	Positions map[catalog.GlobalID]hlc.Timestamp
}

// FinishRestore replays the last deletes of the related collections, and opens the target. The
// gateway does both, so that pausing the caller cannot come between them. If the caller leaves
// before the opening, the target stays closed.
//
// The call may be repeated after an error.
func (c Client) FinishRestore(ctx context.Context, f Finish) (finished Finished, err error) {
	err = c.call(ctx, "finish-restore", f, &finished, nil)
	return finished, err
}

func (s *Server) finishRestore(ctx context.Context, f Finish, out reply) error {
	relatives, err := s.findRelatives(ctx, f.Backup)
	if err != nil {
		return err
	}
	// The relatives' changes hold the deletes to replay, and the target's tell the restore's rows from its clients'.
	needed := []catalog.ID{f.Target}
	for _, r := range relatives {
		needed = append(needed, r.ID)
	}
	release := s.Gateway.KeepChanges(needed...)
	err = s.replayAndOpen(ctx, f)
	if err == nil {
		err = s.catchUp(context.WithoutCancel(ctx), f)
	}
	if err == nil {
		err = s.replayAfterOpening(ctx, f)
	}
	if err == nil {
		release()
	} else {
		time.AfterFunc(repeatWithin, release)
	}
	if err != nil && !errors.Is(err, errBehind) {
		return err
	}
	return out.answer(Finished{err == nil, f.Positions})
}

// replayAndOpen takes the target through the phases that remain, and replays deletes before
// each change. A repeated call resumes from the phase that an earlier one reached.
func (s *Server) replayAndOpen(ctx context.Context, f Finish) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	for maxAge := maxReplayAge; ; {
		def := s.State.Catalog().Get(f.Target)
		if def == nil {
			return errDroppedDuringRestore
		}
		if !def.Restoring() {
			return nil
		}
		deadline := time.Now().Add(maxAge)
		_, err := s.replayRecent(ctx, f)
		if err == nil {
			err = s.leavePhase(ctx, f, def, deadline)
		}
		if errors.Is(err, errStaleReplay) {
			maxAge *= 2
		} else if err != nil {
			return err
		}
	}
}

// replayAfterOpening keeps the cut-off close to the end of the command. It goes on if the caller has left.
func (s *Server) replayAfterOpening(ctx context.Context, f Finish) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	for range maxFinalRounds {
		found, err := s.replayRecent(ctx, f)
		if err != nil || !found {
			return err
		}
	}
	return nil
}

// replayRecent applies to the target the relatives' deletes since their positions, which it
// advances. It reports whether there were any.
func (s *Server) replayRecent(ctx context.Context, f Finish) (found bool, err error) {
	relatives, err := s.findRelatives(ctx, f.Backup)
	if err != nil {
		return false, err
	}
	var keys []schema.Key
	for _, r := range relatives {
		id := r.GlobalID()
		position, known := f.position(r)
		if r.ID == f.Target || position >= f.Until {
			continue
		}
		if !known {
			return false, errBehind
		}
		recent, err := s.recentDeletes(ctx, r.ID, position)
		if err != nil || recent.After > position {
			return false, errBehind
		}
		for _, change := range recent.Changes {
			if change.Time <= f.Until {
				keys = append(keys, change.Deletes...)
			}
		}
		f.Positions[id] = max(position, recent.Through)
	}
	if f.catchUpOnly {
		if err := s.checkCatchingUp(ctx, f.Target); err != nil {
			return false, err
		}
	}
	err = failpoint.Hit("restore/replay")
	if err != nil {
		return false, err
	}
	for batch := range slices.Chunk(keys, keysPerDelete) {
		if err := s.deleteRestored(ctx, f.Target, batch); err != nil {
			return false, err
		}
	}
	return len(keys) > 0, nil
}

// deleteRestored deletes the rows that a restore wrote under some keys, and none that a client has
// written since the target opened. The deletes are conditional, so that holds however late they arrive.
func (s *Server) deleteRestored(ctx context.Context, target catalog.ID, keys []schema.Key) error {
	for {
		restored, at, err := s.stillRestored(ctx, target, keys)
		if err != nil || len(restored) == 0 {
			return err
		}
		n := gateway.ConditionalBatch(restored)
		m := gateway.Mutation{Deletes: restored[:n]}
		_, skipped, err := s.Gateway.WriteRestored(ctx, target, m, protocol.Condition{UnchangedSince: at})
		keys = slices.Concat(skipped, restored[n:])
		if err != nil || len(keys) == 0 {
			return err
		}
	}
}

// stillRestored returns those keys that no client has written in the target, and a time up to which that is so.
func (s *Server) stillRestored(ctx context.Context, target catalog.ID, keys []schema.Key) ([]schema.Key, hlc.Timestamp, error) {
	// The time is read first. If the target is still closed after that, it was closed until then.
	logs, err := s.recentDeletes(ctx, target, hlc.Max)
	if err != nil {
		return nil, 0, err
	}
	if err := s.State.Refresh(ctx); err != nil {
		return nil, 0, failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	def := s.State.Catalog().Get(target)
	if def == nil || def.Origin == nil {
		return nil, 0, errDroppedDuringRestore
	}
	if def.Restoring() {
		return keys, logs.Through, nil
	}
	return s.Gateway.UnchangedSinceOpening(ctx, def, keys)
}

// leavePhase moves the target on from the phase that def shows, unless it has left that phase since.
// It does not open the target after the deadline.
func (s *Server) leavePhase(ctx context.Context, f Finish, def *catalog.Collection, deadline time.Time) error {
	next := catalog.RestoreDone
	if def.Origin.Phase == catalog.RestoreLoading {
		next = catalog.RestoreOpening
	}
	logs, err := s.recentDeletes(ctx, f.Target, hlc.Max)
	if err != nil {
		return err
	}
	return s.Gateway.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
		if newest.ID != f.Target {
			return errDroppedDuringRestore
		}
		if newest.Origin.Phase != def.Origin.Phase || newest.Origin.Opened != def.Origin.Opened {
			return nil
		}
		if next == catalog.RestoreDone && time.Now().After(deadline) {
			return errStaleReplay
		}
		newest.Origin.Phase, newest.Origin.Opened = next, logs.Through
		if next == catalog.RestoreDone {
			s.noteSettled(newest, logs.Through)
			// The catalog is immutable, and later replays advance f's positions.
			backedUp := f.Backup.Collection
			newest.Origin.CatchUp = &catalog.CatchUp{
				Cluster: f.Backup.Cluster, ID: backedUp.ID, Name: backedUp.Name, Positions: maps.Clone(f.Positions), Until: f.Until,
			}
		}
		return ctx.Err()
	})
}
