package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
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
	// BansOf, unless empty, had one of its names. That one's bans were not copied, since some may be from after it lost the name there.
	BansOf string
}

// promotedReply describes a cluster whose store was a standby.
type promotedReply struct {
	Cluster     string
	Drill       bool // the primary is still in use
	Failovers   []catalog.Failover
	Collections []*catalog.Collection
	Moves       []catalog.Move
}

func (s *Server) promoted(ctx context.Context, _ struct{}, out reply) error {
	if err := s.State.Refresh(ctx); err != nil {
		return err
	}
	drill, err := standby.IsDrill(ctx, s.Store)
	if err != nil {
		return err
	}
	current := s.State.Catalog()
	r := promotedReply{Cluster: s.ClusterID, Drill: drill, Failovers: current.Failovers, Moves: current.Moves}
	for _, def := range current.Collections {
		if !def.Dropping() && !def.Restoring() {
			r.Collections = append(r.Collections, def)
		}
	}
	return out.answer(r)
}

// RepeatTakedowns fences the former primary whose store is old, unless this is a drill, and applies to this cluster the
// deletes and bans that it sealed after the standby's last copy. It may be repeated.
func (c Client) RepeatTakedowns(ctx context.Context, old blob.Store, report func(Repeated)) error {
	var promoted promotedReply
	if err := c.call(ctx, "promoted", struct{}{}, &promoted, nil); err != nil {
		return err
	}
	if len(promoted.Failovers) == 0 {
		return failure.Invalid.Errorf("this cluster has no collection from a promoted standby")
	}
	old = blob.Bind(old, promoted.Cluster)
	there, err := catalog.NewLedger(old).Latest(ctx)
	if err != nil {
		return err
	}
	earlier := len(there.Failovers) // The next one left that store behind.
	sameFailover := func(a, b catalog.Failover) bool { return a.At == b.At }
	if earlier >= len(promoted.Failovers) || !slices.EqualFunc(there.Failovers, promoted.Failovers[:earlier], sameFailover) {
		return failure.Invalid.Errorf("that store has had this promotion or a later one, so it is not the former primary's")
	}
	if !promoted.Drill {
		if err := standby.Fence(ctx, old, promoted.Cluster); err != nil {
			return fmt.Errorf("cannot fence the former primary: %w", err)
		}
	}
	r := repeater{c, old, there, &catalog.Catalog{Collections: promoted.Collections, Moves: promoted.Moves}, promoted.Failovers[earlier]}
	for _, id := range slices.Sorted(maps.Keys(r.failover.Logs)) {
		original, err := r.original(ctx, id)
		if err != nil {
			return err
		}
		if original == nil {
			continue
		}
		targets := r.targets(original)
		if len(targets) == 0 {
			continue
		}
		if err := r.repeat(ctx, original, targets); err != nil {
			return fmt.Errorf("collection %q: %w", targets[0].Name, err)
		}
		for _, t := range targets {
			report(t.Repeated)
		}
	}
	return nil
}

// repeater applies what one failover lost.
type repeater struct {
	client      Client
	old         blob.Store
	there, here *catalog.Catalog
	failover    catalog.Failover
}

// lostTarget is a collection that must not serve the rows that a former primary took down.
type lostTarget struct {
	Repeated
	def *catalog.Collection
	// since is when its clients began to write to it, or zero if nothing can tell a relisting from a row that came back.
	since hlc.Timestamp
	// until is when the former primary moved the name by which this collection is an heir, or hlc.Max.
	until hlc.Timestamp
}

// targets returns a promoted collection, unless it has been dropped, and then its heirs: those that now have its names.
func (r repeater) targets(original *catalog.Collection) (targets []*lostTarget) {
	id, promoted := original.ID, r.here.Get(original.ID)
	names := append([]string{original.Name}, original.Naming.Aliases...)
	if promoted != nil {
		t := &lostTarget{Repeated{Name: promoted.Name}, promoted, r.failover.Logs[id].At, hlc.Max}
		for _, name := range names {
			if holder := r.there.Resolve(name); holder == nil || holder.ID != id {
				t.Moved = append(t.Moved, name)
			}
		}
		targets = append(targets, t)
	}
	left := func(move catalog.Move) bool { return move.From == id && move.Version > r.failover.Version }
	for _, move := range slices.Concat(r.here.Moves, r.there.Moves) {
		// A name that has moved only there stays with the promoted collection, unless that has been dropped.
		if left(move) && !slices.Contains(names, move.Name) && (promoted == nil || slices.Contains(r.here.Moves, move)) {
			names = append(names, move.Name)
		}
	}
	for _, name := range names {
		heir := r.here.Resolve(name)
		if heir == nil || heir == promoted {
			continue
		}
		t := &lostTarget{Repeated{Name: heir.Name}, heir, 0, hlc.Max}
		// Only the promoted collection can say which keys were listed again before the move.
		moves := r.here.MovesOf(name)
		if n := len(moves); promoted != nil && n > 0 && left(moves[n-1]) && heir.Schema.Key.Type == promoted.Schema.Key.Type {
			t.since = moves[n-1].Taken
		}
		moves = r.there.MovesOf(name)
		if i := slices.IndexFunc(moves, left); i >= 0 && moves[i].Records == "" {
			t.until, t.Moved, t.BansOf = cmp.Or(moves[i].Left, moves[i].At), []string{name}, original.Name
		}
		if i := slices.IndexFunc(targets, func(other *lostTarget) bool { return other.def == heir }); i >= 0 {
			targets[i].addName(t)
		} else {
			targets = append(targets, t)
		}
	}
	return targets
}

// addName gives an heir what it is owed by a further name. It had clients from its first name on, and is owed the takedowns under any.
func (t *lostTarget) addName(by *lostTarget) {
	t.since, t.until, t.Moved = min(t.since, by.since), max(t.until, by.until), append(t.Moved, by.Moved...)
	if t.until == hlc.Max {
		t.BansOf = ""
	}
}

// original returns a promoted collection, or nil if both clusters have dropped it, and the former primary has forgotten it and its deletes.
func (r repeater) original(ctx context.Context, id catalog.ID) (*catalog.Collection, error) {
	if def := cmp.Or(r.here.Get(id), r.there.Get(id)); def != nil {
		return def, nil
	}
	all, err := new(catalog.History).Through(ctx, r.old, r.there.Version)
	if i := slices.IndexFunc(all, func(def *catalog.Collection) bool { return def.ID == id }); i >= 0 {
		return all[i], err
	}
	return nil, err
}

func (r repeater) repeat(ctx context.Context, def *catalog.Collection, targets []*lostTarget) (err error) {
	id, through := def.ID, hlc.Max
	if !r.there.Dropped(id) {
		v, err := view.Latest(ctx, r.old, id)
		if err != nil {
			return err
		}
		through = v.Frontier
	}
	for _, t := range targets {
		t.Through = through
		if t.BansOf != "" {
			continue
		}
		if t.Bans, err = r.client.ImportBans(ctx, t.def.Name, ban.NewLedger(r.old, def.RecordName()).Source()); err != nil {
			return err
		}
	}
	var lost []takedown.Entry
	frontier := r.failover.Logs[id].Frontier
	wanted := takedown.Interval{After: frontier, Through: max(through, frontier)}
	targets[0].Gaps, err = takedown.NewRecord(r.old, uint64(id)).Scan(ctx, wanted, len(def.Shards), func(entries []takedown.Entry) (err error) {
		for i := 0; i < len(entries) && err == nil; i++ {
			if entries[i].Cause != schema.Expiry { // The row expires here too, unless it has been renewed.
				lost = append(lost, entries[i])
			}
			if len(lost) == lostPerCall {
				lost, err = nil, r.deleteLost(ctx, id, targets, lost)
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.deleteLost(ctx, id, targets, lost)
}

// deleteLost applies some of a promoted collection's lost deletes. A key that may have been listed again there is only named in its heirs.
func (r repeater) deleteLost(ctx context.Context, id catalog.ID, targets []*lostTarget, lost []takedown.Entry) error {
	inDoubt := map[takedown.Digest]bool{}
	for _, t := range targets {
		bySince := map[hlc.Timestamp][]takedown.Entry{}
		for _, e := range lost {
			switch {
			case t.def.ID != id && (e.Time > t.until || e.Cause.Clears()): // That was no takedown under the name.
			case inDoubt[e.Key]:
				bySince[0] = append(bySince[0], e)
			default:
				bySince[t.since] = append(bySince[t.since], e)
			}
		}
		for _, since := range slices.Sorted(maps.Keys(bySince)) {
			var done deleteLostReply
			if err := r.client.call(ctx, "delete-lost", deleteLostRequest{t.def.ID, since, takedown.Marshal(bySince[since])}, &done, nil); err != nil {
				return err
			}
			t.Deleted, t.Spared = t.Deleted+done.Deleted, append(t.Spared, done.Spared...)
			for i := 0; i < len(done.InDoubt) && t.def.ID == id; i++ {
				inDoubt[done.InDoubt[i]] = true
			}
		}
	}
	return nil
}

type deleteLostRequest struct {
	Collection catalog.ID
	Since      hlc.Timestamp // as in lostTarget
	Entries    []byte
}

type deleteLostReply struct {
	Deleted int
	Spared  []string
	InDoubt []takedown.Digest // see gateway.LostDeletes
}

func (s *Server) deleteLost(ctx context.Context, r deleteLostRequest, out reply) error {
	current := s.State.Catalog()
	def := current.Get(r.Collection)
	entries, err := takedown.Unmarshal(r.Entries)
	if err != nil || def == nil || len(current.Failovers) == 0 {
		return failure.Invalid.Errorf("these are not the lost takedowns of a promoted collection")
	}
	lost := make(map[takedown.Digest]bool, len(entries))
	for _, e := range entries {
		lost[e.Key] = true
	}
	found, err := s.Gateway.DeleteLost(ctx, def, lost, r.Since)
	if err != nil {
		return err
	}
	done := deleteLostReply{Deleted: found.Deleted, InDoubt: slices.Collect(maps.Keys(found.InDoubt))}
	for _, key := range found.Spared {
		done.Spared = append(done.Spared, key.Spell(def.Schema.Key.Type))
	}
	return out.answer(done)
}
