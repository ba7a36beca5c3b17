package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
)

// replaceAfter is how long a stream node must have been listed as dead before
// its replicas are replaced. With etcd's lease that makes about 10 s, which a
// restart does not need.
const replaceAfter = 6 * time.Second

// Replicas decides which log replicas to replace, because their nodes are dead, are
// drained or have a failed disk, across all collections. The zero value is ready to use.
type Replicas struct {
	missing map[transport.Addr]time.Time         // since when
	voters  map[catalog.ShardID][]transport.Addr // as each shard's leader last reported them
}

// Observe takes what the stream nodes have just said.
func (r *Replicas) Observe(said map[transport.Addr]protocol.Standings) {
	r.voters = map[catalog.ShardID][]transport.Addr{}
	terms := map[catalog.ShardID]uint64{}
	for _, node := range said {
		for _, s := range node.Replicas {
			if s.Leading && s.Term > terms[s.Shard] {
				r.voters[s.Shard], terms[s.Shard] = s.Voters, s.Term
			}
		}
	}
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
	var live []transport.Addr // A node that cannot write is of no more use to a log than a dead one.
	for _, m := range members {
		if m.Serves(meta.StreamRole) && !c.DiskFailed(m.Addr) {
			live = append(live, m.Addr)
		}
	}
	load := r.survey(now, c, live)
	for _, collection := range c.Collections {
		for i, shard := range collection.Shards {
			dead := slices.DeleteFunc(slices.Clone(shard.Members), func(m transport.Addr) bool { return slices.Contains(live, m) })
			spares := slices.DeleteFunc(slices.Clone(live), func(m transport.Addr) bool { return slices.Contains(shard.Members, m) || c.Drains(m) })
			leaving := slices.Concat(dead, slices.DeleteFunc(slices.Clone(shard.Members), func(m transport.Addr) bool { return !c.Drains(m) }))
			// Without a majority the log cannot change its members, and needs the dead back.
			// After a forced recovery its voters are fewer than the catalog's members.
			id := catalog.ShardID{Collection: collection.ID, Index: i}
			hasMajority := majorityIn(live, shard.Members) || majorityIn(live, r.voters[id])
			if len(leaving) == 0 || !hasMajority || len(spares) == 0 {
				continue
			}
			if again = true; len(dead) == 0 || now.Sub(r.missing[dead[0]]) >= replaceAfter {
				spare := slices.MinFunc(spares, func(a, b transport.Addr) int { return load[a] - load[b] })
				load[spare]++
				due = append(due, Replacement{id, leaving[0], spare})
			}
		}
	}
	return due, again
}

// survey brings missing up to date, and returns how many replicas each node has.
func (r *Replicas) survey(now time.Time, c *catalog.Catalog, live []transport.Addr) map[transport.Addr]int {
	load, missing := map[transport.Addr]int{}, map[transport.Addr]time.Time{}
	for _, collection := range c.Collections {
		for _, shard := range collection.Shards {
			for _, m := range shard.Members {
				if load[m]++; slices.Contains(live, m) {
					continue
				}
				if missing[m] = r.missing[m]; missing[m].IsZero() {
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
