package planner

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A stream node needs the object store to join a log, and a leader needs it to change a log's members.
// When one node alone has lost it, others do those things instead. When all have, nothing is moved.

const (
	// storeLostAfter is as long as one request to the store may take.
	storeLostAfter = 10 * time.Second
	// A node has the store if, at promptSurveys surveys in a row, no read had been waiting for promptRead.
	promptRead, promptSurveys = time.Second, 3
)

// LacksStore reports whether a stream node has for a long time been unable to read the object store.
func LacksStore(s protocol.Standings) bool { return s.StoreWait >= storeLostAfter }

// storeAccess is what the surveys show of each stream node's object store. The zero value is ready to use.
type storeAccess struct {
	lost   map[transport.Addr]bool
	prompt map[transport.Addr]int // surveys in a row
}

func (a *storeAccess) observe(said map[transport.Addr]protocol.Standings) {
	next := storeAccess{map[transport.Addr]bool{}, map[transport.Addr]int{}}
	for node, standings := range said {
		next.lost[node] = LacksStore(standings)
		if standings.StoreWait < promptRead {
			next.prompt[node] = a.prompt[node] + 1
		}
	}
	*a = next
}

func (a *storeAccess) has(node transport.Addr) bool { return a.prompt[node] >= promptSurveys }

// able leaves out the spares that have lost the store, provided that another has it, and reports whether one does.
func (a *storeAccess) able(spares []transport.Addr) (_ []transport.Addr, some bool) {
	if !slices.ContainsFunc(spares, a.has) {
		return spares, false
	}
	return slices.DeleteFunc(spares, func(node transport.Addr) bool { return a.lost[node] }), true
}

// cannotJoin returns those of a shard's members that have yet to join its log, and have lost the store.
func (r *Replicas) cannotJoin(id catalog.ShardID, members []transport.Addr) (stuck []transport.Addr) {
	for _, m := range members {
		if r.store.lost[m] && len(r.voters[id]) > 0 && !slices.Contains(r.voters[id], m) {
			stuck = append(stuck, m)
		}
	}
	return stuck
}

// StalledLeads returns the moves that relieve each leader which has a change of members to make, and has lost the store.
func (r *Replicas) StalledLeads(c *catalog.Catalog) (moves []Succession) {
	for _, collection := range c.Collections {
		for i, shard := range collection.Shards {
			id := catalog.ShardID{Collection: collection.ID, Index: i}
			if !r.store.lost[r.leaders[id]] || sameOwners(r.voters[id], shard.Members) {
				continue
			}
			fit := func(m transport.Addr) bool { return r.store.has(m) && slices.Contains(r.working[id], m) }
			if heir := slices.IndexFunc(shard.Members, fit); heir >= 0 {
				moves = append(moves, Succession{r.leaders[id], protocol.HandOver{Shard: id, Term: r.terms[id], To: shard.Members[heir]}})
			}
		}
	}
	return moves
}
