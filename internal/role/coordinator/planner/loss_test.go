package planner

import (
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

func TestASmallCollectionInALargeClusterDropsADeadOwnerAtOnce(t *testing.T) {
	g := newGrowth(t)
	g.view.Regions = g.view.Regions[:1]
	g.view.Deltas[0].Bytes = 0
	g.add(130)
	dead := g.view.Regions[0].Owners[0]
	g.stopped[dead] = g.now.Add(10 * benefitOfDoubt)
	g.writes = g.now
	if g.run(benefitOfDoubt); slices.Contains(g.view.Regions[0].Owners, dead) {
		t.Errorf("%s is still among %v", dead, g.view.Regions[0].Owners)
	}
}

func TestACompactionWaitsForTwoLenders(t *testing.T) {
	g := newGrowth(t)
	g.run(downAfter)
	r := g.view.Regions[0]
	g.stats.of(r).dead = r.Rows
	begins := func(err error) bool {
		g.nodes.byAddr[r.Owners[1]].err, g.nodes.byAddr[r.Owners[1]].since = err, g.now
		return slices.ContainsFunc(g.Step(g.now).Start, func(c Call) bool { return c.Kind == protocol.KindCompactJob })
	}
	if begins(failure.Unavailable) || !begins(nil) {
		t.Error("it did not wait for just as long as an owner was failing")
	}
}
