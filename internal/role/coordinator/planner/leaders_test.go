package planner

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// realm is one collection's shards, on nodes named by a letter.
type realm struct {
	Leaders
	now     time.Time
	catalog *catalog.Catalog
	leads   []transport.Addr
	terms   []uint64
	// One node may be down, one unfit to be given a lead, and one unable to keep it.
	down, unfit, fickle transport.Addr
}

// newRealm takes each shard's members, with its leader first.
func newRealm(shards ...string) *realm {
	c := &catalog.Collection{ID: 1}
	r := &realm{now: time.Unix(1e9, 0), catalog: &catalog.Catalog{Collections: []*catalog.Collection{c}}}
	for _, letters := range shards {
		var members []transport.Addr
		for _, letter := range letters {
			members = append(members, transport.Addr(letter))
		}
		c.Shards = append(c.Shards, catalog.Shard{Members: members})
		r.leads, r.terms = append(r.leads, members[0]), append(r.terms, 1)
	}
	return r
}

// run reviews each second, and returns how many leads were handed over.
func (r *realm) run(span time.Duration) (moves int) {
	for end := r.now.Add(span); r.now.Before(end); r.now = r.now.Add(time.Second) {
		said := map[transport.Addr][]protocol.Standing{}
		for i, shard := range r.catalog.Collections[0].Shards {
			for _, m := range shard.Members {
				said[m] = append(said[m], protocol.Standing{Shard: catalog.ShardID{Collection: 1, Index: i}, Term: r.terms[i], Leading: r.leads[i] == m})
			}
		}
		delete(said, r.down)
		s, due := r.Review(r.now, r.catalog, said)
		if !due {
			continue
		}
		if r.Done(r.now, s, s.To != r.unfit); s.To != r.unfit {
			moves++
			if r.terms[s.Shard.Index]++; s.To != r.fickle {
				r.leads[s.Shard.Index] = s.To
			}
		}
	}
	return moves
}

func (r *realm) expect(t *testing.T, span time.Duration, moves int, leads string) {
	t.Helper()
	made, got := r.run(span), ""
	for _, node := range r.leads {
		got += string(node)
	}
	if made != moves || got != leads {
		t.Fatalf("%d moves left %s leading, and not %d and %s", made, got, moves, leads)
	}
}

func TestLeadsEvenOutOneAtATime(t *testing.T) {
	r := newRealm("abc", "abd", "acd", "bcd")
	r.expect(t, calmFor, 0, "aaab")
	r.expect(t, calmFor, 1, "caab")
	r.expect(t, calmFor, 1, "cdab")
	r.expect(t, time.Hour, 0, "cdab")
}

func TestLeadsStayUntilThingsAreCalm(t *testing.T) {
	r := newRealm("abc", "abc", "bcd")
	r.down = "d"
	r.expect(t, time.Hour, 0, "aab")
	r.down = ""
	for range 10 {
		r.terms[2]++
		r.expect(t, calmFor, 0, "aab")
	}
	r.expect(t, time.Hour, 1, "cab")
}

func TestLeadsPassOverDrainedAndUnfitNodes(t *testing.T) {
	r := newRealm("abcd", "abcd")
	r.catalog.Drained, r.unfit = []transport.Addr{"b"}, "c"
	r.expect(t, time.Hour, 1, "da")
}

func TestANodeThatLosesItsLeadIsTriedEverMoreRarely(t *testing.T) {
	r := newRealm("abc", "abc", "bac")
	r.fickle = "c"
	r.expect(t, probation, 1, "aab")
	r.expect(t, 24*time.Hour, 7, "aab")
	r.fickle = ""
	r.expect(t, 24*time.Hour, 1, "cab")
}

func TestLeadsSettleFromAnyStart(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		shards := make([]string, 1+random.IntN(12))
		for i := range shards {
			nodes := strings.Split("abcde", "")
			random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
			shards[i] = strings.Join(slices.Sorted(slices.Values(nodes[:3])), "")
		}
		r := newRealm(shards...)
		if r.run(15*time.Minute) > 2*len(shards) || r.run(time.Minute) > 0 {
			t.Fatalf("%v did not settle", shards)
		}
		count := map[transport.Addr]int{}
		for _, node := range r.leads {
			count[node]++
		}
		for i, shard := range r.catalog.Collections[0].Shards {
			if slices.ContainsFunc(shard.Members, func(m transport.Addr) bool { return count[r.leads[i]] > count[m]+1 }) {
				t.Fatalf("%v ended with %v", shards, r.leads)
			}
		}
	}
}
