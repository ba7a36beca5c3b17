package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// replaceAfter is how long a stream node must have been listed as dead before
// its replicas are replaced. With etcd's lease that makes about 10 s, which a
// restart does not need.
const replaceAfter = 6 * time.Second

// doubleUpAfter takes its place when the successor would share a zone with more of the shard's replicas
// than the dead one did, as when a whole zone is down. Until then every write is in two zones, and a
// zone that returns needs no moves. Afterwards the shard can survive the loss of one more node.
const doubleUpAfter = time.Minute

const (
	// isolatedAfter is how many surveys in a row must find that no leader reaches a node, for it to
	// count as dead. They take about as long as etcd does to notice a node that is.
	isolatedAfter = 4
	// isolatedFor is how long such a node is then given replicas only as a last resort. Once it
	// holds none, nothing shows whether its links have been mended.
	isolatedFor = 5 * time.Minute
)

// Replicas decides which log replicas to replace, across all collections: those whose nodes are
// dead, are drained, have a failed disk or are cut off from their peers, those that share a zone,
// and those of a node that has more than its share. The zero value is ready to use.
type Replicas struct {
	missing map[transport.Addr]time.Time         // since when
	voters  map[catalog.ShardID][]transport.Addr // as each shard's leader last reported them
	leaders map[catalog.ShardID]transport.Addr
	working map[catalog.ShardID][]transport.Addr // whose replicas last said that they serve, vote and can write
	terms   map[catalog.ShardID]uint64           // of the leaders
	store   storeAccess
	heard   map[transport.Addr]bool // which answered the last survey

	unreached map[transport.Addr]int       // surveys in a row in which no leader of its shards reached it
	isolated  map[transport.Addr]time.Time // when each last counted as dead for that
	// settledLive are the live nodes since settledAt, during which no replica has been on the move.
	settledLive []transport.Addr
	settledAt   time.Time
}

// Observe takes what the stream nodes have just said.
func (r *Replicas) Observe(said map[transport.Addr]protocol.Standings) {
	r.voters, r.leaders = map[catalog.ShardID][]transport.Addr{}, map[catalog.ShardID]transport.Addr{}
	r.working, r.heard = map[catalog.ShardID][]transport.Addr{}, map[transport.Addr]bool{}
	terms := map[catalog.ShardID]uint64{}
	for addr, node := range said {
		r.heard[addr] = true
		for _, s := range node.Replicas {
			r.working[s.Shard] = append(r.working[s.Shard], addr)
			if s.Leading && s.Term > terms[s.Shard] {
				r.voters[s.Shard], r.leaders[s.Shard], terms[s.Shard] = s.Voters, addr, s.Term
			}
		}
	}
	r.terms = terms
	r.store.observe(said)
	r.countUnreached(said)
}

// Voters returns each shard's voters as of the last Observe. The map is never modified.
func (r *Replicas) Voters() map[catalog.ShardID][]transport.Addr { return r.voters }

// countUnreached finds the nodes that answer the coordinator, lead nothing, and are reached by no leader that tries.
func (r *Replicas) countUnreached(said map[transport.Addr]protocol.Standings) {
	unreached, reached := map[transport.Addr]int{}, map[transport.Addr]bool{}
	for _, node := range said {
		for _, s := range node.Replicas {
			for _, m := range s.Unreachable {
				unreached[m] = r.unreached[m] + 1
			}
			for _, m := range s.Voters {
				reached[m] = reached[m] || !slices.Contains(s.Unreachable, m)
			}
		}
	}
	maps.DeleteFunc(unreached, func(m transport.Addr, _ int) bool {
		_, answered := said[m]
		return reached[m] || !answered
	})
	r.unreached = unreached
}

// liveNodes lists the stream nodes that can hold a replica. One that cannot write, or that
// only the coordinator reaches, is of no more use to a log than a dead one.
func (r *Replicas) liveNodes(now time.Time, c *catalog.Catalog, members []meta.Member) (live []transport.Addr) {
	if r.isolated == nil {
		r.isolated = map[transport.Addr]time.Time{}
	}
	maps.DeleteFunc(r.isolated, func(_ transport.Addr, at time.Time) bool { return now.Sub(at) >= isolatedFor })
	for _, m := range members {
		switch {
		case !m.Serves(meta.StreamRole) || c.DiskFailed(m.Addr):
		case r.unreached[m.Addr] >= isolatedAfter:
			r.isolated[m.Addr] = now
		default:
			live = append(live, m.Addr)
		}
	}
	return live
}

// votingOnFailedDisks returns the nodes that are listed as having a failed disk, but whose replicas
// of a shard still work. One bad folder or log is enough for a node to be listed.
func (r *Replicas) votingOnFailedDisks(id catalog.ShardID, c *catalog.Catalog, members []meta.Member) (voting []transport.Addr) {
	for _, node := range c.FailedDisks {
		alive := slices.ContainsFunc(members, func(m meta.Member) bool { return m.Addr == node && m.Serves(meta.StreamRole) })
		if alive && r.unreached[node] < isolatedAfter && slices.Contains(r.working[id], node) {
			voting = append(voting, node)
		}
	}
	return voting
}

// trusted returns the nodes that have not lately been isolated.
func (r *Replicas) trusted(nodes []transport.Addr) []transport.Addr {
	return slices.DeleteFunc(slices.Clone(nodes), func(m transport.Addr) bool { return !r.isolated[m].IsZero() })
}

// FailedDisks returns the sorted list of the nodes whose disks have failed, given the last
// list and what the stream nodes have just said. A node that said nothing stays as it was.
func FailedDisks(listed []transport.Addr, said map[transport.Addr]protocol.Standings) []transport.Addr {
	failed := slices.DeleteFunc(slices.Clone(listed), func(node transport.Addr) bool {
		_, answered := said[node]
		return answered
	})
	for node, standings := range said {
		if standings.DiskFailed {
			failed = append(failed, node)
		}
	}
	slices.Sort(failed)
	return failed
}

// majorityIn reports whether more than half of the members are live.
func majorityIn(live, members []transport.Addr) bool {
	n := 0
	for _, m := range members {
		if slices.Contains(live, m) {
			n++
		}
	}
	return 2*n > len(members)
}

// Replacement puts New in the place of Old among a shard's members.
type Replacement struct {
	Shard    catalog.ShardID
	Old, New transport.Addr
}

// Review returns the replacements that are due, one for a shard at most, and
// whether to look again soon even if nothing changes.
func (r *Replicas) Review(now time.Time, c *catalog.Catalog, members []meta.Member) (due []Replacement, again bool) {
	live := r.liveNodes(now, c, members)
	load, zones := r.survey(now, c, live), meta.Zones(members)
	retiring := slices.DeleteFunc(slices.Clone(members), func(m meta.Member) bool { return !m.Retiring })
	emptying := func(m transport.Addr) bool { return c.Drains(m) || meta.IsRetiring(retiring, m) }
	for _, collection := range c.Collections {
		for i, shard := range collection.Shards {
			id := catalog.ShardID{Collection: collection.ID, Index: i}
			failing := r.votingOnFailedDisks(id, c, members)
			voting := slices.Concat(live, failing)
			dead := slices.DeleteFunc(slices.Clone(shard.Members), func(m transport.Addr) bool { return slices.Contains(voting, m) })
			spares := slices.DeleteFunc(slices.Clone(live), func(m transport.Addr) bool { return slices.Contains(shard.Members, m) || emptying(m) })
			leaving := slices.Concat(dead, slices.DeleteFunc(slices.Clone(shard.Members), func(m transport.Addr) bool { return !emptying(m) }))
			spares, someAble := r.store.able(spares)
			if someAble {
				leaving = append(leaving, r.cannotJoin(id, shard.Members)...)
			}
			failing = slices.DeleteFunc(failing, func(m transport.Addr) bool { return !slices.Contains(shard.Members, m) })
			// Without a majority the log cannot change its members, and needs the dead back.
			// After a forced recovery its voters are fewer than the catalog's members.
			hasMajority := majorityIn(voting, shard.Members) || majorityIn(voting, r.voters[id])
			if !hasMajority || len(spares) == 0 {
				continue
			}
			var next Replacement
			var ready bool
			switch {
			case len(dead) > 0:
				next = Replacement{id, dead[0], r.successor(dead[0], shard.Members, spares, zones, load)}
				ready = now.Sub(r.missing[dead[0]]) >= next.delay(shard.Members, zones)
			case len(leaving) > 0:
				at := slices.IndexFunc(leaving, func(m transport.Addr) bool { return r.mayLeave(id, m, shard.Members) })
				ready = at >= 0
				if ready {
					next = Replacement{id, leaving[at], r.successor(leaving[at], shard.Members, spares, zones, load)}
				}
			case len(failing) > 0:
				// A replica that works stays until all the others do. One that is silent may be about to be listed as dead, and need the spare more.
				next = Replacement{id, failing[0], r.successor(failing[0], shard.Members, spares, zones, load)}
				silent := slices.ContainsFunc(shard.Members, func(m transport.Addr) bool { return !slices.Contains(r.working[id], m) })
				ready = !silent && now.Sub(r.missing[failing[0]]) >= next.delay(shard.Members, zones)
			default:
				next, ready = r.separate(id, shard.Members, spares, zones, load)
			}
			again = again || ready || len(leaving) > 0 || len(failing) > 0
			if ready {
				load[next.New]++
				due = append(due, next)
			}
		}
	}
	if again || !r.settled(c, live) || !slices.Equal(live, r.settledLive) {
		r.settledLive, r.settledAt = live, now
	}
	if now.Sub(r.settledAt) >= calmFor {
		due, r.settledAt = evenOut(c, slices.DeleteFunc(r.trusted(live), emptying), zones, load), now
	}
	return due, again
}

// mayLeave reports whether a live member can be replaced now. Gateways and seals find a log through
// the catalog's members, so a voter stays until all the others vote too. One that has not joined can go at once.
func (r *Replicas) mayLeave(id catalog.ShardID, member transport.Addr, members []transport.Addr) bool {
	voters := r.voters[id]
	if len(voters) == 0 {
		// The leader may be cut off from the coordinator alone, so go by the members' own reports.
		// One may lack a report: the member that is to leave, or a silent one, which is taken for the leader.
		unknown := slices.DeleteFunc(slices.Clone(members), func(m transport.Addr) bool { return slices.Contains(r.working[id], m) })
		return len(unknown) == 0 || len(unknown) == 1 && (unknown[0] == member || !r.heard[unknown[0]])
	}
	joining := func(m transport.Addr) bool { return !slices.Contains(voters, m) }
	return joining(member) || !slices.ContainsFunc(members, joining)
}

// crowding returns how many more of a shard's other replicas would share a zone with the new one than do with the old.
func (r Replacement) crowding(members []transport.Addr, zones zone.Map) int {
	more := zones.Sharing(r.New, members) - zones.Sharing(r.Old, members)
	if zones.Same(r.Old, r.New) {
		more-- // The old replica was counted, but it leaves.
	}
	return more
}

// delay returns how long the old replica must have been dead for the replacement to be made.
func (r Replacement) delay(members []transport.Addr, zones zone.Map) time.Duration {
	if r.crowding(members, zones) > 0 {
		return doubleUpAfter
	}
	return replaceAfter
}

// successor returns the spare that should replace old: the least loaded of those that share a
// zone with the fewest other members. One that has lately been isolated is a last resort.
func (r *Replicas) successor(old transport.Addr, members, spares []transport.Addr, zones zone.Map, load map[transport.Addr]int) transport.Addr {
	if trusted := r.trusted(spares); len(trusted) > 0 {
		spares = trusted
	}
	crowding := func(spare transport.Addr) int { return Replacement{Old: old, New: spare}.crowding(members, zones) }
	return slices.MinFunc(spares, func(a, b transport.Addr) int { return cmp.Or(crowding(a)-crowding(b), load[a]-load[b]) })
}

// separate returns a replacement that spreads a healthy shard over more zones, if there is one.
// It waits for the last replacement to be complete, and moves a follower, which needs no election.
func (r *Replicas) separate(id catalog.ShardID, members, spares []transport.Addr, zones zone.Map, load map[transport.Addr]int) (Replacement, bool) {
	name, count := zones.Fullest(members)
	if count < 2 || !sameOwners(r.voters[id], members) {
		return Replacement{}, false
	}
	followers := slices.DeleteFunc(slices.Clone(members), func(m transport.Addr) bool { return zones[m] != name || m == r.leaders[id] })
	old := slices.MaxFunc(followers, func(a, b transport.Addr) int { return load[a] - load[b] })
	next := Replacement{id, old, r.successor(old, members, spares, zones, load)}
	return next, next.crowding(members, zones) < 0 && r.isolated[next.New].IsZero()
}

// settled reports whether every shard has a leader, and its voters are live and are the catalog's members.
func (r *Replicas) settled(c *catalog.Catalog, live []transport.Addr) bool {
	for _, collection := range c.Collections {
		for i, shard := range collection.Shards {
			voters := r.voters[catalog.ShardID{Collection: collection.ID, Index: i}]
			dead := slices.ContainsFunc(voters, func(m transport.Addr) bool { return !slices.Contains(live, m) })
			if dead || !sameOwners(voters, shard.Members) {
				return false
			}
		}
	}
	return true
}

// evenOut returns one move from a node with many replicas to one with at least two fewer, if there
// is any. Each lowers the sum of the squares of the nodes' counts, so the moves come to an end. One
// collection may carry most of the load, so the move that most evens out a collection comes first.
// No move puts more of a shard's replicas in one zone.
func evenOut(c *catalog.Catalog, takers []transport.Addr, zones zone.Map, load map[transport.Addr]int) (best []Replacement) {
	var bestGain [2]int
	for _, collection := range c.Collections {
		holds := map[transport.Addr]int{}
		for _, shard := range collection.Shards {
			for _, m := range shard.Members {
				holds[m]++
			}
		}
		for i, shard := range collection.Shards {
			for _, from := range shard.Members {
				for _, to := range takers {
					gain := [2]int{holds[from] - holds[to], load[from] - load[to]}
					next := Replacement{catalog.ShardID{Collection: collection.ID, Index: i}, from, to}
					if gain[1] >= 2 && !slices.Contains(shard.Members, to) && slices.Compare(gain[:], bestGain[:]) > 0 && next.crowding(shard.Members, zones) <= 0 {
						best, bestGain = []Replacement{next}, gain
					}
				}
			}
		}
	}
	return best
}

// survey brings missing up to date, and returns how many replicas each node has.
func (r *Replicas) survey(now time.Time, c *catalog.Catalog, live []transport.Addr) map[transport.Addr]int {
	load, missing := map[transport.Addr]int{}, map[transport.Addr]time.Time{}
	for _, collection := range c.Collections {
		for _, shard := range collection.Shards {
			for _, m := range shard.Members {
				load[m]++
				if slices.Contains(live, m) {
					continue
				}
				missing[m] = r.missing[m]
				if missing[m].IsZero() {
					missing[m] = now
				}
			}
		}
	}
	r.missing = missing
	return load
}

// Apply makes the replacement in a catalog that is being edited, unless events
// have overtaken it. It copies what it changes.
func (r Replacement) Apply(c *catalog.Catalog) {
	at := slices.IndexFunc(c.Collections, func(c *catalog.Collection) bool { return c.ID == r.Shard.Collection })
	if at < 0 {
		return
	}
	collection := *c.Collections[at]
	members := slices.Clone(collection.Shards[r.Shard.Index].Members)
	if i := slices.Index(members, r.Old); i >= 0 && !slices.Contains(members, r.New) {
		members[i] = r.New
		collection.Shards = slices.Clone(collection.Shards)
		collection.Shards[r.Shard.Index].Members = members
		c.Collections = slices.Clone(c.Collections)
		c.Collections[at] = &collection
	}
}
