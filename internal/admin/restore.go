package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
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
	_, err := s.replayRecent(ctx, f)
	if err == nil {
		err = s.openRestored(ctx, f)
	}
	// Deletes that were acknowledged while the catalog changed must hold too.
	for round, found := 0, true; err == nil && found && round < maxFinalRounds; round++ {
		found, err = s.replayRecent(ctx, f)
	}
	if err != nil && !errors.Is(err, errBehind) {
		return err
	}
	return out.answer(Finished{err == nil, f.Positions})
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
	for batch := range slices.Chunk(keys, keysPerDelete) {
		_, err := s.Gateway.Write(ctx, f.Target, gateway.Mutation{Deletes: batch, Restore: true})
		if err != nil {
			return false, err
		}
	}
	return len(keys) > 0, nil
}

// openRestored lets clients use the target, unless they already can.
func (s *Server) openRestored(ctx context.Context, f Finish) error {
	dropped := failure.NotFound.Errorf("the collection was dropped during its restore")
	def := s.State.Catalog().Get(f.Target)
	if def == nil {
		return dropped
	}
	if !def.Restoring() {
		return nil
	}
	logs, err := s.recentDeletes(ctx, f.Target, hlc.Max)
	if err != nil {
		return err
	}
	return s.Gateway.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
		if newest.ID != f.Target {
			return dropped
		}
		if newest.Restoring() {
			newest.Origin = &catalog.Origin{Root: newest.Origin.Root, Opened: logs.Through, Replayed: f.Replayed}
		}
		return nil
	})
}
