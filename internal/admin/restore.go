package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failpoint"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/gateway"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/schema"
)

const (
	// finishTimeout bounds the last step of a restore, which goes on even if its caller dies.
	finishTimeout = time.Minute
	// maxFinalRounds bounds the rounds of replay after a collection opens. Under a steady
	// stream of deletes there may never be a round that finds none.
	maxFinalRounds = 4
)

// errBehind means that the caller of FinishRestore must replay more deletes from the store.
var errBehind = errors.New("the gateway's mirrors lack some deletes that have not been replayed")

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
	// Replayed becomes the target's Origin.Replayed. An entry that equals its position advances with it.
	Replayed map[catalog.GlobalID]hlc.Timestamp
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
// gateway does both, so that pausing or killing the caller cannot come between them.
//
// The call may be repeated after an error.
func (c Client) FinishRestore(ctx context.Context, f Finish) (finished Finished, err error) {
	err = c.call(ctx, "finish-restore", f, &finished, nil)
	return finished, err
}

func (s *Server) finishRestore(ctx context.Context, f Finish, out reply) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), finishTimeout)
	defer cancel()
	err := s.replayAndOpen(ctx, f)
	if err != nil && !errors.Is(err, errBehind) {
		return err
	}
	return out.answer(Finished{err == nil, f.Positions})
}

// replayAndOpen takes the target through the phases that remain, and replays deletes before and
// after each change. A repeated call resumes from the phase that an earlier one reached.
func (s *Server) replayAndOpen(ctx context.Context, f Finish) error {
	for {
		def := s.State.Catalog().Get(f.Target)
		if def == nil {
			return errDroppedDuringRestore
		}
		if !def.Restoring() {
			break
		}
		_, err := s.replayRecent(ctx, f)
		if err == nil {
			err = s.leavePhase(ctx, f, def)
		}
		if err != nil {
			return err
		}
	}
	// An operator sees the restore end only when the command exits. Following the deletes a little
	// longer keeps the cut-off close to that, even if this gateway was held up before the opening.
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
		position, known := f.Positions[id]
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
		if replayed, ok := f.Replayed[id]; ok && replayed == position {
			f.Replayed[id] = f.Positions[id]
		}
	}
	err = failpoint.Hit("restore/replay")
	if err != nil {
		return false, err
	}
	for batch := range slices.Chunk(keys, keysPerDelete) {
		_, err := s.Gateway.Write(ctx, f.Target, gateway.Mutation{Deletes: batch, Restore: true})
		if err != nil {
			return false, err
		}
	}
	return len(keys) > 0, nil
}

// leavePhase moves the target on from the phase that def shows, unless it has moved on already.
func (s *Server) leavePhase(ctx context.Context, f Finish, def *catalog.Collection) error {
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
		if newest.Origin.Phase == def.Origin.Phase {
			newest.Origin = &catalog.Origin{Root: newest.Origin.Root, Phase: next, Opened: logs.Through, Replayed: f.Replayed}
		}
		return nil
	})
}
