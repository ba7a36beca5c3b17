package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/role/gateway"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var errCaughtUp = errors.New("another gateway has finished the opening")

// Gap says that rows deleted from a collection in some interval may come back.
type Gap struct {
	Relative
	takedown.Interval
	Reason string
	// OfBans says that bans are what may be missing.
	OfBans bool `json:",omitempty"`
}

// Unreplayed describes the deletes that cannot be applied to a restored collection as it opens.
type Unreplayed struct {
	// Gaps are the intervals whose deletes cannot be read.
	Gaps []Gap
	// Keys were deleted in a related collection. Clients may have written them to the
	// restored one since it opened, and its record of writes is too incomplete to tell.
	Keys []schema.Key
}

// None reports whether every delete can be applied.
func (u Unreplayed) None() bool { return len(u.Gaps) == 0 && len(u.Keys) == 0 }

type resumeRequest struct {
	Target catalog.ID
	Accept bool
}

// ResumeRestore finishes the opening of a restored collection that is still catching up. If some
// deletes cannot be applied, it returns them, and lets reads in only if the operator accepts that.
func (c Client) ResumeRestore(ctx context.Context, target catalog.ID, accept bool) (u Unreplayed, err error) {
	err = c.call(ctx, "resume-restore", resumeRequest{target, accept}, &u, nil)
	return u, err
}

func (s *Server) resumeRestore(ctx context.Context, r resumeRequest, out reply) error {
	current, _, err := s.allCollections(ctx)
	if err != nil {
		return err
	}
	def := current.Get(r.Target)
	if def == nil {
		return errDroppedDuringRestore
	}
	var unreplayed Unreplayed
	if def.CatchingUp() {
		unreplayed, err = s.finishOpening(ctx, def, &r)
	}
	if err != nil {
		return err
	}
	return out.answer(unreplayed)
}

// CatchUp finishes the opening of a restored collection, in place of the gateway that began it.
// If only an operator can, the error says how.
func (s *Server) CatchUp(ctx context.Context, def *catalog.Collection) error {
	unreplayed, err := s.finishOpening(ctx, def, nil)
	if err != nil || unreplayed.None() {
		return err
	}
	cause := "files of its record of writes, under takedowns/ in the object store, are missing or damaged"
	if len(unreplayed.Gaps) > 0 {
		cause = fmt.Sprintf("some deletes in collection %q cannot be read: %s", unreplayed.Gaps[0].Name, unreplayed.Gaps[0].Reason)
	}
	return fmt.Errorf("%s. If that cannot be mended, run 'tidewater restore %s PLACE --as %s' to see which rows may come back, "+
		"and again with --accept-missing-takedowns to let reads in; the collection keeps its writes", cause, def.Origin.CatchUp.Name, def.Name)
}

// finishOpening is ResumeRestore, on the gateway. The request is nil unless an operator has made one.
func (s *Server) finishOpening(ctx context.Context, def *catalog.Collection, request *resumeRequest) (Unreplayed, error) {
	from := def.Origin.CatchUp
	backedUp := &catalog.Collection{ID: from.ID, Name: from.Name, Origin: &catalog.Origin{Root: def.Origin.Root}}
	f := Finish{
		Target: def.ID, Backup: Snapshot{Cluster: from.Cluster, Collection: backedUp}, Until: from.Until,
		Positions: maps.Clone(from.Positions), catchUpOnly: true,
	}
	err := s.catchUp(ctx, f)
	if !errors.Is(err, errBehind) && !errors.Is(err, gateway.ErrWritesUnrecorded) {
		return Unreplayed{}, err
	}
	f.Positions = from.Positions
	unreplayed, err := s.catchUpFromStore(ctx, def, f, request != nil)
	if errors.Is(err, errCaughtUp) {
		return Unreplayed{}, nil
	}
	if err == nil && (request != nil && request.Accept || unreplayed.None()) {
		err = s.endCatchUp(ctx, def)
	}
	if errors.Is(err, errCaughtUp) {
		err = nil
	}
	return unreplayed, err
}

// catchUpFromStore applies the bans and deletes that catchUp could not, and returns those that it cannot either.
func (s *Server) catchUpFromStore(ctx context.Context, def *catalog.Collection, f Finish, forOperator bool) (Unreplayed, error) {
	gaps, err := s.catchUpBans(ctx, def, f, true)
	if err != nil {
		return Unreplayed{}, err
	}
	unreplayed, err := s.replayRecorded(ctx, f, forOperator)
	unreplayed.Gaps = append(unreplayed.Gaps, gaps...)
	return unreplayed, err
}

// catchUp applies the bans and deletes that were made before the target opened, and then lets reads in.
// The caller must have seen the target open. Any number of gateways may do this at once.
func (s *Server) catchUp(ctx context.Context, f Finish) error {
	def := s.State.Catalog().Get(f.Target)
	if def == nil || !def.CatchingUp() {
		return nil
	}
	gaps, err := s.catchUpBans(ctx, def, f, false) // This has no time limit, since a ledger has no limit on its size.
	if len(gaps) > 0 {
		return errBehind
	}
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	if err == nil {
		_, err = s.replayRecent(ctx, f)
	}
	if err == nil {
		err = s.endCatchUp(ctx, def)
	}
	if errors.Is(err, errCaughtUp) {
		return nil
	}
	return err
}

// endCatchUp lets reads in: at once on this gateway, and through the catalog on the others.
func (s *Server) endCatchUp(ctx context.Context, def *catalog.Collection) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	s.Gateway.AdmitReads(def.ID)
	late, err := s.recentDeletes(ctx, def.ID, def.Origin.Opened)
	if err != nil && !s.State.Catalog().Closed(def.ID) {
		return err
	}
	return s.Gateway.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
		if newest.ID != def.ID {
			return errDroppedDuringRestore
		}
		if !newest.CatchingUp() {
			return errCaughtUp
		}
		newest.Origin.CatchUp = nil
		if len(late.Changes) > 0 {
			s.noteSettled(newest, late.Through)
		}
		return nil
	})
}

// noteSettled keeps a standby from opening a restored collection without the deletes that were replayed in it up to some time.
func (s *Server) noteSettled(def *catalog.Collection, at hlc.Timestamp) {
	if s.Gateway.Allows(compat.Retained) {
		def.Naming.Settled = max(def.Naming.Settled, at)
	}
}

// checkCatchingUp fails with errCaughtUp if the restore may have ended, so that some
// of the deletes which have just been read may have come after it.
func (s *Server) checkCatchingUp(ctx context.Context, target catalog.ID) error {
	if err := s.State.Refresh(ctx); err != nil {
		return failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	if def := s.State.Catalog().Get(target); def == nil || !def.CatchingUp() {
		return errCaughtUp
	}
	return nil
}

// replayRecorded is replayRecent for deletes that the mirrors no longer have. It leaves the positions as they are.
// If the record has gaps, it goes no further unless an operator is waiting for the whole list, since the next step reads all the target's files.
func (s *Server) replayRecorded(ctx context.Context, f Finish, forOperator bool) (u Unreplayed, err error) {
	relatives, err := s.findRelatives(ctx, f.Backup)
	if err != nil {
		return u, err
	}
	deleted := map[takedown.Digest]bool{}
	for _, r := range relatives {
		position, known := f.position(r)
		if !known {
			position = r.Since
		}
		if r.ID == f.Target || position >= f.Until {
			continue
		}
		reading, err := s.readTakedowns(ctx, takedownsRequest{r.ID, position}, func(entries []takedown.Entry) error {
			for _, e := range entries {
				if e.Time <= f.Until {
					deleted[e.Key] = true
				}
			}
			return nil
		})
		if err != nil {
			return u, err
		}
		for _, gap := range reading.Gaps {
			reason := "files under takedowns/ in the object store are missing or damaged"
			if reading.Through != hlc.Max && gap.Through == hlc.Max {
				reason = "the collection is stalled; bring back its stream nodes"
			}
			if gap.After < f.Until {
				u.Gaps = append(u.Gaps, Gap{Relative: r, Interval: gap, Reason: reason})
			}
		}
	}
	err = s.checkCatchingUp(ctx, f.Target)
	if err != nil || len(deleted) == 0 || len(u.Gaps) > 0 && !forOperator {
		return u, err
	}
	keys, err := s.findKeys(ctx, f.Target, 0, func(key schema.Key) bool { return deleted[takedown.DigestOf(key)] })
	if err != nil {
		return u, err
	}
	slices.SortFunc(keys, schema.Key.Compare)
	for batch := range slices.Chunk(keys, keysPerDelete) {
		err := s.deleteRestored(ctx, f.Target, batch)
		if errors.Is(err, gateway.ErrWritesUnrecorded) {
			u.Keys = append(u.Keys, batch...)
		} else if err != nil {
			return u, err
		}
	}
	return u, nil
}

// findKeys returns the wanted keys among those of the rows written to a collection after some time, and perhaps among older ones.
// Unless the mirrors reach back to that time, it reads all the collection's files.
func (s *Server) findKeys(ctx context.Context, id catalog.ID, after hlc.Timestamp, wanted func(schema.Key) bool) ([]schema.Key, error) {
	found := map[schema.Key]bool{}
	visit := func(key schema.Key) {
		if wanted(key) {
			key.Str = strings.Clone(key.Str)
			found[key] = true
		}
	}
	// The unsealed rows come first. Whatever is sealed meanwhile is then in the view.
	recent, err := s.Gateway.ChangesAfter(ctx, id, after)
	if err != nil {
		return nil, err
	}
	for _, change := range recent.Changes {
		for _, key := range change.Rows.Keys {
			visit(key)
		}
	}
	if recent.After <= after {
		return slices.Collect(maps.Keys(found)), nil
	}
	v, err := view.Latest(ctx, s.Store, id)
	if err != nil {
		return nil, err
	}
	if v.Frontier < recent.After {
		return nil, failure.Unavailable.Errorf("the object store's newest view ends at %v, before this gateway's", v.Frontier)
	}
	for i := range v.Regions {
		if err := segment.BaseKeys(ctx, s.Store, v.Regions[i].File, visit); err != nil {
			return nil, err
		}
	}
	for _, delta := range v.Deltas {
		if err := segment.DeltaKeys(ctx, s.Store, delta.File, visit); err != nil {
			return nil, err
		}
	}
	for _, checkpoint := range v.Checkpoints {
		if err := segment.DeltaKeys(ctx, s.Store, checkpoint.File, visit); err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(found)), nil
}
