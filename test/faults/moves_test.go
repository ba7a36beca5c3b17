package faults

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// drains begins to drain a node and at once breaks something, perhaps that node.
// Once healed the drain must finish, and then the node is killed.
func drains(r *run) {
	var drained *local.Node
	itself := target{"drained node", func(*run) nodes { return nodes{drained} }}
	for _, round := range []struct {
		drain target
		fault fault
	}{
		{leader, kill.to(itself)}, {leader, pause.to(coordinator)}, {leader, cutOff.to(leader)}, {leader, emptyDisk.to(leader)},
		{queryNode, kill.to(itself)}, {queryNode, kill.to(coordinator)}, {queryNode, pause.to(queryNode)},
	} {
		drained = round.drain.victims(r)[0]
		r.setDrained(drained, true)
		round.fault.single = false
		round.fault.name += " while draining a " + drained.Roles[0] + " node"
		r.suffer(hold, round.fault)
		r.await(drained.Name+" to be empty", func() bool {
			holdings, err := admin.NewClient(drained.StatusURL, r.admin).Holdings(r.Context())
			return err == nil && holdings == admin.Holdings{}
		})
		r.suffer(calm, kill.to(itself))
		r.setDrained(drained, false)
	}
}

func (r *run) setDrained(n *local.Node, drained bool) {
	r.note("%s is drained: %t", n.Name, drained)
	operator := admin.NewClient(n.StatusURL, r.admin)
	r.await("the order about "+n.Name+" to be taken", func() bool {
		member, _, err := operator.Find(r.Context(), n.Name, func(m meta.Member) bool { return m.Name == n.Name })
		return err == nil && operator.SetDrained(r.Context(), drained, member) == nil
	})
}

// regionsReshape empties neighbourhoods and lets them fill again while nodes
// fail, and requires that regions did split, dissolve and move meanwhile.
func regionsReshape(r *run) {
	const longEnoughToMove, fewest = 12 * time.Second, 10
	var seen reshapings
	stop := repeat(100*time.Millisecond, seen.watch(r))
	defer func() {
		stop()
		r.note("regions gained by splits: %d, lost by merges: %d, moved: %d", seen.splits, seen.merges, seen.moves)
		if min(seen.splits, seen.merges, seen.moves) < fewest {
			r.Errorf("too few splits, merges or moves, so the scenario proves little")
		}
	}()
	for _, faults := range [][]fault{
		{kill.to(queryNode), kill.to(indexNode)}, {cutOff.to(queryNode), kill.to(coordinator)}, {pause.to(queryNode), kill.to(leader)},
		{emptyDisk.to(queryNode), pause.to(coordinator)}, {kill.to(queryNode), pause.to(gateway)},
	} {
		next := r.rand.IntN(checker.Neighbourhoods)
		faults[0] = during(faults[0], 1500*time.Millisecond, func(ctx context.Context, r *run) {
			next++
			r.load.Empty(ctx, next%checker.Neighbourhoods)
			_ = r.load.Compact(ctx, 0) // it may be cut off
		})
		r.suffer(longEnoughToMove, faults...)
	}
}

// reshapings counts what happens to regions. A split and a merge between two
// looks cancel out, so the counts err low.
type reshapings struct{ splits, merges, moves int }

// watch returns a function that looks at the newest view, and counts what changed.
func (s *reshapings) watch(r *run) (look func()) {
	store, err := blob.Open(filepath.Join(r.dir, "store"))
	r.must(err)
	c, err := catalog.NewLedger(store).Latest(r.Context())
	r.must(err)
	ledger, last := view.NewLedger(store, c.Collections[0].ID), new(view.View)
	return func() {
		v, err := ledger.Latest(r.Context())
		if err != nil {
			return // it was pruned under us, and the next look will do
		}
		if gain := len(v.Regions) - len(last.Regions); len(last.Regions) > 0 {
			s.splits, s.merges = s.splits+max(gain, 0), s.merges+max(-gain, 0)
		}
		for _, region := range v.Regions {
			if old := last.Region(region.ID); old != nil && !isSubset(region.Owners, old.Owners) {
				s.moves++
			}
		}
		last = v
	}
}

func isSubset[T comparable](some, all []T) bool {
	return !slices.ContainsFunc(some, func(x T) bool { return !slices.Contains(all, x) })
}
