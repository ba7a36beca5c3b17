package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/schema"
	"github.com/parcelbright/tidewater/internal/segment"
	"github.com/parcelbright/tidewater/internal/takedown"
	"github.com/parcelbright/tidewater/internal/view"
)

var errCaughtUp = errors.New("another gateway has finished the opening")

// CatchUp finishes the opening of a restored collection, in place of the gateway that began it.
func (s *Server) CatchUp(ctx context.Context, def *catalog.Collection) error {
	from := def.Origin.CatchUp
	backedUp := &catalog.Collection{ID: from.ID, Name: from.Name, Origin: &catalog.Origin{Root: def.Origin.Root}}
	f := Finish{
		Target: def.ID, Backup: Snapshot{Cluster: from.Cluster, Collection: backedUp}, Until: from.Until,
		Positions: maps.Clone(from.Positions), Replayed: maps.Clone(def.Origin.Replayed), catchUpOnly: true,
	}
	err := s.catchUp(ctx, f)
	if !errors.Is(err, errBehind) {
		return err
	}
	f.Positions, f.Replayed = from.Positions, def.Origin.Replayed
	err = s.replayRecorded(ctx, f)
	if err == nil {
		err = s.endCatchUp(ctx, def, f)
	}
	if errors.Is(err, errCaughtUp) {
		return nil
	}
	return err
}

// catchUp applies the deletes that were made before the target opened, and then lets reads in.
// The caller must have seen the target open. Any number of gateways may do this at once.
func (s *Server) catchUp(ctx context.Context, f Finish) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	def := s.State.Catalog().Get(f.Target)
	if def == nil || !def.CatchingUp() {
		return nil
	}
	_, err := s.replayRecent(ctx, f)
	if err == nil {
		err = s.endCatchUp(ctx, def, f)
	}
	if errors.Is(err, errCaughtUp) {
		return nil
	}
	return err
}

// endCatchUp lets reads in: at once on this gateway, and through the catalog on the others.
func (s *Server) endCatchUp(ctx context.Context, def *catalog.Collection, f Finish) error {
	ctx, cancel := context.WithTimeout(ctx, finishTimeout)
	defer cancel()
	s.Gateway.AdmitReads(def.ID)
	return s.Gateway.Alter(ctx, def.Name, func(newest *catalog.Collection) error {
		if newest.ID != def.ID {
			return errDroppedDuringRestore
		}
		if !newest.CatchingUp() {
			return errCaughtUp
		}
		newest.Origin.CatchUp, newest.Origin.Replayed = nil, maps.Clone(f.Replayed)
		return nil
	})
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
func (s *Server) replayRecorded(ctx context.Context, f Finish) error {
	relatives, err := s.findRelatives(ctx, f.Backup)
	if err != nil {
		return err
	}
	deleted := map[takedown.Digest]bool{}
	for _, r := range relatives {
		position, known := f.Positions[r.GlobalID()]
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
			return err
		}
		if len(reading.Gaps) > 0 {
			return fmt.Errorf("some deletes in collection %q cannot be read: it is stalled, or files under takedowns/ are missing", r.Name)
		}
	}
	err = s.checkCatchingUp(ctx, f.Target)
	if err != nil || len(deleted) == 0 {
		return err
	}
	keys, err := s.keysWithDigests(ctx, f.Target, deleted)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(keys, keysPerDelete) {
		if err := s.deleteRestored(ctx, f.Target, batch); err != nil {
			return err
		}
	}
	return nil
}

// keysWithDigests returns the keys of a collection's rows that have some digests. It reads all the collection's files.
func (s *Server) keysWithDigests(ctx context.Context, id catalog.ID, wanted map[takedown.Digest]bool) ([]schema.Key, error) {
	found := map[schema.Key]bool{}
	visit := func(key schema.Key) {
		if wanted[takedown.DigestOf(key)] {
			key.Str = strings.Clone(key.Str)
			found[key] = true
		}
	}
	// The unsealed rows come first. Whatever is sealed meanwhile is then in the view.
	recent, err := s.Gateway.ChangesAfter(ctx, id, 0)
	if err != nil {
		return nil, err
	}
	for _, change := range recent.Changes {
		for _, key := range change.Rows.Keys {
			visit(key)
		}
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
	return slices.Collect(maps.Keys(found)), nil
}
