package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// calmFor is how long all of a collection's replicas must have served, with no
	// election, before a lead is moved. It outlasts a restart or a repair.
	calmFor = 30 * time.Second
	// declinedFor is how long a node that was unfit to lead is passed over, so that others get a turn.
	declinedFor = time.Minute
	// probation is how long a node must keep a lead that it was given. If it does not,
	// it gets no other for as long again, and twice that after each further loss.
	probation = 10 * time.Minute
)

// Leaders decides which leads to move, so that no stream node has much more than its
// share of a collection's. Each move lowers the sum of the squares of the nodes'
// counts, so the moves come to an end. The zero value is ready to use.
type Leaders struct {
	reigns map[catalog.ShardID]reign
	gifts  map[catalog.ShardID]gift // still on probation
	barred map[transport.Addr]time.Time
	losses map[transport.Addr]int // of gifts, in a row
}

// reign is a term in which every replica of a shard has been seen to serve.
type reign struct {
	leader transport.Addr
	term   uint64
	since  time.Time
}

type gift struct {
	to transport.Addr
	at time.Time
}

// Succession is a request to make of the node From.
type Succession struct {
	From transport.Addr
	protocol.HandOver
}

// Review takes what the stream nodes have just said, and returns the one move that is
// due, if any. Its result goes to Done before the next Review.
func (l *Leaders) Review(now time.Time, c *catalog.Catalog, said map[transport.Addr][]protocol.Standing) (Succession, bool) {
	l.survey(now, c, said)
	l.judgeGifts(now)
	for _, collection := range c.Collections {
		if s, ok := l.steepest(now, c, collection); ok {
			return s, true
		}
	}
	return Succession{}, false
}

// Done says whether a move was begun, or was declined.
func (l *Leaders) Done(now time.Time, s Succession, begun bool) {
	if begun {
		l.gifts[s.Shard] = gift{s.To, now}
		delete(l.reigns, s.Shard)
	} else {
		l.barred[s.To] = now.Add(declinedFor)
	}
}

func (l *Leaders) survey(now time.Time, c *catalog.Catalog, said map[transport.Addr][]protocol.Standing) {
	if l.reigns == nil {
		l.gifts, l.barred, l.losses = map[catalog.ShardID]gift{}, map[transport.Addr]time.Time{}, map[transport.Addr]int{}
	}
	reigns := map[catalog.ShardID]reign{}
	for _, collection := range c.Collections {
		for i, shard := range collection.Shards {
			id := catalog.ShardID{Collection: collection.ID, Index: i}
			r, ok := reignOf(id, shard.Members, said)
			if !ok {
				continue
			}
			r.since = now
			if l.reigns[id].term == r.term {
				r.since = l.reigns[id].since
			}
			reigns[id] = r
		}
	}
	l.reigns = reigns
}

// reignOf returns a shard's leader and term, if all its members serve in that term.
func reignOf(id catalog.ShardID, members []transport.Addr, said map[transport.Addr][]protocol.Standing) (r reign, ok bool) {
	for _, m := range members {
		i := slices.IndexFunc(said[m], func(s protocol.Standing) bool { return s.Shard == id })
		if i < 0 || r.term != 0 && said[m][i].Term != r.term {
			return reign{}, false
		}
		r.term = said[m][i].Term
		if said[m][i].Leading {
			r.leader = m
		}
	}
	return r, r.leader != ""
}

// judgeGifts bars the nodes that have lost what they were given. Whatever took the
// lead from them would probably do so again.
func (l *Leaders) judgeGifts(now time.Time) {
	var losers []transport.Addr
	for id, g := range l.gifts {
		if r, ok := l.reigns[id]; ok && r.leader != g.to {
			losers = append(losers, g.to)
			delete(l.gifts, id)
		} else if now.Sub(g.at) >= probation {
			delete(l.losses, g.to)
			delete(l.gifts, id)
		}
	}
	for _, node := range losers {
		l.barred[node] = now.Add(probation << l.losses[node])
		l.losses[node]++
	}
}

// steepest returns the move between the two nodes that differ most, if the collection
// is calm and they differ by two or more.
func (l *Leaders) steepest(now time.Time, c *catalog.Catalog, collection *catalog.Collection) (best Succession, ok bool) {
	leads := map[transport.Addr]int{}
	for i := range collection.Shards {
		r, ok := l.reigns[catalog.ShardID{Collection: collection.ID, Index: i}]
		if !ok || now.Sub(r.since) < calmFor {
			return Succession{}, false
		}
		leads[r.leader]++
	}
	var moves []Succession
	for i, shard := range collection.Shards {
		id := catalog.ShardID{Collection: collection.ID, Index: i}
		r := l.reigns[id]
		for _, m := range shard.Members {
			if leads[r.leader]-leads[m] >= 2 && !c.Drains(m) && !now.Before(l.barred[m]) {
				moves = append(moves, Succession{r.leader, protocol.HandOver{Shard: id, Term: r.term, To: m}})
			}
		}
	}
	if len(moves) == 0 {
		return Succession{}, false
	}
	return slices.MaxFunc(moves, func(a, b Succession) int {
		return cmp.Compare(leads[a.From]-leads[a.To], leads[b.From]-leads[b.To])
	}), true
}
