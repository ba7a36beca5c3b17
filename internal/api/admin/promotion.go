package admin

import (
	"context"
	"fmt"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/storage/ban"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/standby"
	"github.com/parcelbright/tidewater/internal/storage/takedown"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// lostPerCall keeps a request far below maxRequest. Each call scans the collection's keys.
const lostPerCall = 1 << 20

// Repeated says what became of a former primary's last takedowns in one collection.
type Repeated struct {
	Name    string
	Bans    int           // the bans and lifts that were copied
	Deleted int           // the rows that were deleted, other than for those bans
	Spared  []string      // the keys that have been listed since the promotion
	Through hlc.Timestamp // how far the former primary has sealed, or hlc.Max if it has dropped the collection
	Gaps    []takedown.Interval
	Moved   []string // its names that mean another collection there, or none
}

// promotedReply describes a cluster whose store was a standby.
type promotedReply struct {
	Cluster     string
	Drill       bool                  // the primary is still in use
	Collections []*catalog.Collection // those that came from the standby
}

func (s *Server) promoted(ctx context.Context, _ struct{}, out reply) error {
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	drill, err := standby.IsDrill(ctx, s.Store)
	if err != nil {
		return err
	}
	r := promotedReply{Cluster: s.ClusterID, Drill: drill}
	for _, def := range s.State.Catalog().Collections {
		if def.Promotion().At != 0 && !def.Dropping() && !def.Restoring() {
			r.Collections = append(r.Collections, def)
		}
	}
	return out.answer(r)
}

// RepeatTakedowns fences the former primary whose store is old, unless this is a drill, and applies to this cluster the
// deletes and bans that it sealed after the standby's last copy. It may be repeated.
func (c Client) RepeatTakedowns(ctx context.Context, old blob.Store, report func(Repeated)) error {
	var here promotedReply
	if err := c.call(ctx, "promoted", struct{}{}, &here, nil); err != nil {
		return err
	}
	if len(here.Collections) == 0 {
		return failure.Invalid.Errorf("this cluster has no collection from a promoted standby")
	}
	old = blob.Bind(old, here.Cluster)
	there, err := catalog.NewLedger(old).Latest(ctx)
	if err != nil {
		return err
	}
	for _, def := range here.Collections {
		if same := there.Get(def.ID); same != nil && same.Promotion().At >= def.Promotion().At {
			return failure.Invalid.Errorf("that store has had this promotion or a later one, so it is not the former primary's")
		}
	}
	if !here.Drill {
		if err := standby.Fence(ctx, old, here.Cluster); err != nil {
			return fmt.Errorf("cannot fence the former primary: %w", err)
		}
	}
	for _, def := range here.Collections {
		r, err := c.repeatIn(ctx, def, old, there)
		if err != nil {
			return fmt.Errorf("collection %q: %w", def.Name, err)
		}
		report(r)
	}
	return nil
}

func (c Client) repeatIn(ctx context.Context, def *catalog.Collection, old blob.Store, there *catalog.Catalog) (r Repeated, err error) {
	r = Repeated{Name: def.Name, Through: hlc.Max}
	for _, name := range append([]string{def.Name}, def.Naming.Aliases...) {
		if holder := there.Resolve(name); holder == nil || holder.ID != def.ID {
			r.Moved = append(r.Moved, name)
		}
	}
	if !there.Dropped(def.ID) {
		v, err := view.Latest(ctx, old, def.ID)
		if err != nil {
			return r, err
		}
		r.Through = v.Frontier
	}
	r.Bans, err = c.ImportBans(ctx, def.Name, ban.NewLedger(old, def.RecordName()).Source())
	if err != nil {
		return r, err
	}
	var lost []takedown.Entry
	send := func() error {
		var done Repeated
		err := c.call(ctx, "delete-lost", deleteLostRequest{def.ID, takedown.Marshal(lost)}, &done, nil)
		r.Deleted, r.Spared, lost = r.Deleted+done.Deleted, append(r.Spared, done.Spared...), nil
		return err
	}
	wanted := takedown.Interval{After: def.Promotion().Frontier, Through: max(r.Through, def.Promotion().Frontier)}
	r.Gaps, err = takedown.NewRecord(old, uint64(def.ID)).Scan(ctx, wanted, len(def.Shards), func(entries []takedown.Entry) error {
		for _, e := range entries {
			lost = append(lost, e)
			if len(lost) < lostPerCall {
				continue
			}
			if err := send(); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil && len(lost) > 0 {
		err = send()
	}
	return r, err
}

type deleteLostRequest struct {
	Collection catalog.ID
	Entries    []byte
}

func (s *Server) deleteLost(ctx context.Context, r deleteLostRequest, out reply) error {
	def := s.State.Catalog().Get(r.Collection)
	entries, err := takedown.Unmarshal(r.Entries)
	if err != nil || def == nil || def.Promotion().At == 0 {
		return failure.Invalid.Errorf("these are not the lost takedowns of a promoted collection")
	}
	lost := make(map[takedown.Digest]bool, len(entries))
	for _, e := range entries {
		lost[e.Key] = true
	}
	deleted, spared, err := s.Gateway.DeleteLost(ctx, def, lost)
	if err != nil {
		return err
	}
	done := Repeated{Deleted: deleted}
	for _, key := range spared {
		done.Spared = append(done.Spared, key.Spell(def.Schema.Key.Type))
	}
	return out.answer(done)
}
