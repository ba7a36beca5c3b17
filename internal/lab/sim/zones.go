package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// zoneCount is how many zones a run has, if it has any.
	zoneCount = 3
	// longOutage outlasts the coordinator's wait before it puts two of a shard's replicas in one zone.
	longOutage = 70 * time.Second
	// zoneLosses is how many times a run loses a zone.
	zoneLosses = 3
)

// Names in Result.Counts.
const (
	zonesLost         = "zones lost"
	replicasDoubledUp = "outages that doubled up a replica"
)

// dealZones deals each role's nodes round the zones. With four or five stream nodes, some
// shards therefore begin with two replicas in one zone, as if zones had just been added.
func (w *world) dealZones() {
	w.zones = zone.Map{}
	dealt := map[string]int{}
	for _, p := range w.processes {
		w.zones[p.addr] = fmt.Sprint("zone-", 1+dealt[p.role]%zoneCount)
		dealt[p.role]++
	}
}

// oneZoneAtATime loses whole zones, and lets the cluster spread out again in between.
func (w *world) oneZoneAtATime() {
	for range zoneLosses {
		w.runUntil("no zone has two replicas of a shard, or all of a region", healTime, w.spread)
		w.runFor(time.Second + w.upTo(time.Second))
		lost := w.zones[w.victim().addr]
		victims := slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return w.zones[p.addr] != lost })
		harm := pick(w, fault{"cut the power of", cutPower}, fault{"pause", pause}, fault{"part from the other zones", partFromOtherZones})
		var undos []func()
		for _, p := range victims {
			p.troubled = w.now + longOutage + healTime
			undos = append(undos, w.inflict(harm, p))
		}
		w.counts[zonesLost]++
		w.runFor(pick(w, w.faultLength(), w.faultLength(), 15*time.Second, longOutage))
		if slices.ContainsFunc(w.collection().Shards, w.doubledUp) {
			w.counts[replicasDoubledUp]++
		}
		for i, p := range victims {
			undos[i]()
			p.troubled = w.now
		}
		w.runFor(2 * time.Second)
	}
	w.runUntil("the replicas and regions have moved back", healTime, w.spread)
}

func partFromOtherZones(p *process) func() {
	links := []link{{p, p}} // This one stands for the link to etcd, whose majority is elsewhere.
	for _, other := range p.processes {
		if !p.zones.Same(p.addr, other.addr) {
			links = append(links, link{p, other}, link{other, p})
		}
	}
	return setLinks(p.cuts, links, true)
}

func (w *world) doubledUp(shard catalog.Shard) bool {
	_, together := w.zones.Fullest(shard.Members)
	return together > 1
}

// spread reports whether the cluster is whole, and could lose any zone.
func (w *world) spread() bool {
	for _, r := range w.view.Regions {
		if w.zones.Confined(r.Owners) {
			return false
		}
	}
	if !w.whole() || slices.ContainsFunc(w.collection().Shards, w.doubledUp) {
		return false
	}
	for i, shard := range w.collection().Shards {
		for _, m := range w.leader(i).replicas[i].Log.Status().Members {
			if !slices.Contains(shard.Members, m.Addr) {
				return false
			}
		}
	}
	return true
}

// standings is what the leaders that a coordinator can reach would tell it of their logs.
func (c *coordinatorNode) standings() map[transport.Addr]protocol.Standings {
	said := map[transport.Addr]protocol.Standings{}
	for i := range c.collection().Shards {
		n := c.leader(i)
		if n == nil || n.paused || c.cuts[link{n.process, c.process}] {
			continue
		}
		status := n.replicas[i].Log.Status()
		standing := protocol.Standing{Shard: catalog.ShardID{Collection: collectionID, Index: i}, Term: status.Term, Leading: true}
		for _, m := range status.Members {
			if m.Voter {
				standing.Voters = append(standing.Voters, m.Addr)
			}
		}
		said[n.addr] = protocol.Standings{Replicas: append(said[n.addr].Replicas, standing)}
	}
	return said
}

// checkReplacement fails if a replica that is alive is moved to a zone that has more of its shard.
func (c *coordinatorNode) checkReplacement(r planner.Replacement, before, after *catalog.Catalog) {
	members := func(in *catalog.Catalog) []transport.Addr { return in.Get(collectionID).Shards[r.Shard.Index].Members }
	_, was := c.zones.Fullest(members(before))
	_, is := c.zones.Fullest(members(after))
	for _, m := range c.etcd.members {
		if m.Addr == r.Old && m.Alive && is > was {
			c.fail("a live replica was moved into a zone with another: %v became %v", members(before), members(after))
		}
	}
}
