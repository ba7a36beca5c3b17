package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/transport"
)

// replaceAfter is how long a stream node must have been listed as dead before
// its replicas are replaced. With etcd's lease that makes about 10 s, which a
// restart does not need.
const replaceAfter = 6 * time.Second

// Replicas decides which log replicas to replace, because their nodes are dead or
// drained, across all collections. The zero value is ready to use.
type Replicas struct {
	missing map[transport.Addr]time.Time // since when
}

// Replacement puts New in the place of Old among a shard's members.
type Replacement struct {
	Shard    catalog.ShardID
	Old, New transport.Addr
}

// Review returns the replacements that are due, one for a shard at most, and
// whether to look again soon even if nothing changes.
func (r *Replicas) Review(now time.Time, c *catalog.Catalog, members []meta.Member) (due []Replacement, again bool) {
	var live []transport.Addr
	for _, m := range members {
		if m.Serves(meta.StreamRole) {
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
			if len(leaving) == 0 || 2*len(dead) >= len(shard.Members) || len(spares) == 0 {
				continue
			}
			if again = true; len(dead) == 0 || now.Sub(r.missing[dead[0]]) >= replaceAfter {
				spare := slices.MinFunc(spares, func(a, b transport.Addr) int { return load[a] - load[b] })
				load[spare]++
				due = append(due, Replacement{catalog.ShardID{Collection: collection.ID, Index: i}, leaving[0], spare})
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
