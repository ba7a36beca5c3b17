package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

func TestReplicasAreReplacedOnlyAfterAWaitAndWithAMajority(t *testing.T) {
	founders := []transport.Addr{"a", "b", "c"}
	c := &catalog.Catalog{Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Founders: founders, Members: founders}}}}}
	var replicas Replicas
	review := func(at time.Duration, alive ...transport.Addr) []Replacement {
		var members []meta.Member
		for _, addr := range alive {
			members = append(members, meta.Member{Addr: addr, Roles: []string{"stream"}, Alive: true})
		}
		due, _ := replicas.Review(time.Unix(1e9, 0).Add(at), c, members)
		return due
	}
	switch {
	case review(0, "a", "b", "d") != nil:
		t.Fatal("c was given no time")
	case review(time.Second, "a", "b", "c", "d") != nil, review(replaceAfter, "a", "b", "d") != nil:
		t.Fatal("c came back, so its time starts again")
	case review(2*replaceAfter, "a", "b") != nil:
		t.Fatal("there is no spare")
	case review(3*replaceAfter, "a", "d") != nil:
		t.Fatal("there is no majority")
	}
	for _, r := range review(4*replaceAfter, "a", "b", "d") {
		r.Apply(c)
	}
	if shard := c.Collections[0].Shards[0]; !slices.Equal(shard.Members, []transport.Addr{"a", "b", "d"}) || shard.Founders[2] != "c" {
		t.Fatalf("got %+v", shard)
	}
}

func streamNodes(addrs ...transport.Addr) (members []meta.Member) {
	for _, addr := range addrs {
		members = append(members, meta.Member{Addr: addr, Roles: []string{meta.StreamRole}, Alive: true})
	}
	return members
}

// dueAfterWait returns the replacements for a shard on a, b and c, once nothing has changed for replaceAfter.
func dueAfterWait(replicas *Replicas, failedDisks []transport.Addr, alive ...transport.Addr) []Replacement {
	members := []transport.Addr{"a", "b", "c"}
	c := &catalog.Catalog{FailedDisks: failedDisks, Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Members: members}}}}}
	began := time.Unix(1e9, 0)
	replicas.Review(began, c, streamNodes(alive...))
	due, _ := replicas.Review(began.Add(replaceAfter), c, streamNodes(alive...))
	return due
}

func TestAReplicaOnAFailedDiskMovesToAWorkingOne(t *testing.T) {
	due := dueAfterWait(&Replicas{}, []transport.Addr{"b", "d"}, "a", "b", "c", "d", "e")
	if len(due) != 1 || due[0].Old != "b" || due[0].New != "e" {
		t.Errorf("got %+v, want b replaced by e", due)
	}
	if due := dueAfterWait(&Replicas{}, []transport.Addr{"a", "b"}, "a", "b", "c", "d", "e"); due != nil {
		t.Errorf("got %+v for a log that cannot commit a change of members", due)
	}
}

func TestAReplicaThatWorksOnAFailedDiskVotesAndMovesLast(t *testing.T) {
	for _, test := range []struct {
		name           string
		alive, working []transport.Addr
		want           transport.Addr // to be replaced; a's disk is listed as failed
	}{
		{"the others work", []transport.Addr{"a", "b", "c"}, []transport.Addr{"a", "b", "c"}, "a"},
		{"another is dead", []transport.Addr{"a", "b"}, []transport.Addr{"a", "b"}, "c"},
		{"another is silent, but not yet listed as dead", []transport.Addr{"a", "b", "c"}, []transport.Addr{"a", "b"}, ""},
		{"it does not work, and another is dead", []transport.Addr{"a", "b"}, []transport.Addr{"b"}, ""},
		{"it has died since the survey, and another is dead", []transport.Addr{"b"}, []transport.Addr{"a", "b"}, ""},
	} {
		said := map[transport.Addr]protocol.Standings{}
		for _, node := range test.working {
			said[node] = protocol.Standings{Replicas: []protocol.Standing{{Shard: catalog.ShardID{Collection: 1}}}}
		}
		var replicas Replicas
		replicas.Observe(said)
		var got transport.Addr
		for _, r := range dueAfterWait(&replicas, []transport.Addr{"a"}, append(test.alive, "d")...) {
			got = r.Old
		}
		if got != test.want {
			t.Errorf("%s: replaced %q, want %q", test.name, got, test.want)
		}
	}
}

func TestAForcedShardGetsNewReplicas(t *testing.T) {
	var replicas Replicas
	replicas.Observe(map[transport.Addr]protocol.Standings{
		"c": {Replicas: []protocol.Standing{{Shard: catalog.ShardID{Collection: 1}, Term: 3, Leading: true, Voters: []transport.Addr{"c"}}}},
	})
	if due := dueAfterWait(&replicas, nil, "c", "d"); len(due) != 1 || due[0].New != "d" {
		t.Errorf("got %+v, want a dead member replaced by d", due)
	}
}

func TestADrainWaitsForTheLastReplacementToReachTheLog(t *testing.T) {
	for _, test := range []struct {
		name                                 string
		members, voters, drained, dead, want string // a letter for each node; want is to be replaced
	}{
		{"the first move", "abc", "abc", "abc", "", "a"},
		{"its successor does not vote yet", "dbc", "abc", "abc", "", ""},
		{"its successor votes", "dbc", "abcd", "abc", "", "b"},
		{"no leader has answered", "dbc", "", "abc", "", ""},
		{"the successor is drained before it votes", "bcd", "abc", "abcd", "", "d"},
		{"the successor dies before it votes", "bcd", "abc", "abc", "d", "d"},
		{"a voter dies meanwhile", "dbc", "abc", "abc", "c", "c"},
	} {
		nodes := func(letters string) (addrs []transport.Addr) {
			for _, letter := range letters {
				addrs = append(addrs, transport.Addr(letter))
			}
			return addrs
		}
		c := &catalog.Catalog{Drained: nodes(test.drained), Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Members: nodes(test.members)}}}}}
		alive := streamNodes(slices.DeleteFunc(nodes("abcdef"), func(m transport.Addr) bool { return string(m) == test.dead })...)
		var replicas Replicas
		replicas.Observe(map[transport.Addr]protocol.Standings{
			"b": {Replicas: []protocol.Standing{{Shard: catalog.ShardID{Collection: 1}, Term: 1, Leading: test.voters != "", Voters: nodes(test.voters)}}},
		})
		began := time.Unix(1e9, 0)
		replicas.Review(began, c, alive)
		due, again := replicas.Review(began.Add(replaceAfter), c, alive)
		got := ""
		for _, r := range due {
			got += string(r.Old)
		}
		if got != test.want || !again {
			t.Errorf("%s: replaced %q, want %q; will look again: %v", test.name, got, test.want, again)
		}
	}
}

func TestADrainGoesByTheFollowersWhileTheLeaderIsSilent(t *testing.T) {
	for _, test := range []struct {
		name                                   string
		members, voting, silent, drained, want string // a letter for each node; want is to be replaced
	}{
		{"the leader is drained", "abc", "bc", "a", "a", "a"},
		{"a follower is drained", "abc", "bc", "a", "b", "b"},
		{"the leader's successor does not vote yet", "dbc", "bc", "a", "abc", ""},
		{"a follower's successor does not vote yet", "adc", "bc", "a", "abc", ""},
		{"the successor votes", "dbc", "bcd", "a", "abc", "b"},
		{"the successor is drained before it votes", "bcd", "bc", "a", "abcd", "d"},
		{"a follower is silent too", "abc", "c", "ab", "abc", ""},
	} {
		nodes := func(letters string) (addrs []transport.Addr) {
			for _, letter := range letters {
				addrs = append(addrs, transport.Addr(letter))
			}
			return addrs
		}
		said := map[transport.Addr]protocol.Standings{}
		for _, node := range nodes("abcdef") {
			if slices.Contains(nodes(test.voting), node) {
				said[node] = protocol.Standings{Replicas: []protocol.Standing{{Shard: catalog.ShardID{Collection: 1}, Term: 1}}}
			} else if !slices.Contains(nodes(test.silent), node) {
				said[node] = protocol.Standings{}
			}
		}
		var replicas Replicas
		replicas.Observe(said)
		c := &catalog.Catalog{Drained: nodes(test.drained), Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Members: nodes(test.members)}}}}}
		due, _ := replicas.Review(time.Unix(1e9, 0), c, streamNodes(nodes("abcdef")...))
		got := ""
		for _, r := range due {
			got += string(r.Old)
		}
		if got != test.want {
			t.Errorf("%s: replaced %q, want %q", test.name, got, test.want)
		}
	}
}

func TestADiskIsListedAsFailedUntilItsNodeSaysOtherwise(t *testing.T) {
	got := FailedDisks([]transport.Addr{"healed", "silent"}, map[transport.Addr]protocol.Standings{"healed": {}, "broken": {DiskFailed: true}})
	if !slices.Equal(got, []transport.Addr{"broken", "silent"}) {
		t.Errorf("got %v", got)
	}
}

// replicaRig surveys a cluster once a second, and makes each replacement that falls due.
type replicaRig struct {
	Replicas
	catalog *catalog.Catalog
	now     time.Time
	cutOff  transport.Addr // from its peers, but not from the coordinator
}

// newReplicaRig puts four shards on a, b and c.
func newReplicaRig() *replicaRig {
	shards := slices.Repeat([]catalog.Shard{{Members: []transport.Addr{"a", "b", "c"}}}, 4)
	return &replicaRig{now: time.Unix(1e9, 0), catalog: &catalog.Catalog{Collections: []*catalog.Collection{{ID: 1, Shards: shards}}}}
}

func (r *replicaRig) run(d time.Duration, alive ...transport.Addr) (moves int) {
	for end := r.now.Add(d); r.now.Before(end); r.now = r.now.Add(time.Second) {
		said := map[transport.Addr]protocol.Standings{}
		for _, node := range alive {
			said[node] = protocol.Standings{}
		}
		var leads protocol.Standings
		for i, shard := range r.catalog.Collections[0].Shards {
			s := protocol.Standing{Shard: catalog.ShardID{Collection: 1, Index: i}, Term: 1, Leading: true, Voters: shard.Members}
			if slices.Contains(shard.Members, r.cutOff) {
				s.Unreachable = []transport.Addr{r.cutOff}
			}
			leads.Replicas = append(leads.Replicas, s)
		}
		said["a"] = leads
		r.Observe(said)
		due, _ := r.Review(r.now, r.catalog, streamNodes(alive...))
		for _, move := range due {
			move.Apply(r.catalog)
		}
		moves += len(due)
	}
	return moves
}

func (r *replicaRig) holds(node transport.Addr) (count int) {
	for _, shard := range r.catalog.Collections[0].Shards {
		if slices.Contains(shard.Members, node) {
			count++
		}
	}
	return count
}

func TestReplicasAreEvenedOutOnceTheClusterIsCalm(t *testing.T) {
	r := newReplicaRig()
	r.run(time.Minute, "a", "b", "c")
	for range 3 {
		if r.run(calmFor-time.Second, "a", "b", "c", "d")+r.run(time.Second, "a", "b", "c") > 0 {
			t.Fatal("a node that keeps restarting was given a replica")
		}
	}
	moves := r.run(10*time.Minute, "a", "b", "c", "d")
	if moves != 3 || r.holds("a") != 3 || r.holds("b") != 3 || r.holds("d") != 3 {
		t.Errorf("%d moves left %+v", moves, r.catalog.Collections[0].Shards)
	}
}

func TestANodeThatOnlyTheCoordinatorReachesLosesItsReplicas(t *testing.T) {
	r := newReplicaRig()
	r.cutOff = "c"
	if r.run(replaceAfter+2*time.Second, "a", "b", "c", "d") > 0 {
		t.Fatal("it was given less time than a dead node")
	}
	moves := r.run(isolatedFor-time.Second, "a", "b", "c", "d")
	if moves != 4 || r.holds("c") != 0 {
		t.Fatalf("%d moves left %+v", moves, r.catalog.Collections[0].Shards)
	}
	r.cutOff = ""
	r.run(5*time.Minute, "a", "b", "c", "d")
	if r.holds("c") != 3 {
		t.Errorf("after its links were mended, it has %d replicas", r.holds("c"))
	}
}

func TestARetiringNodeLosesItsReplicasAndGainsNone(t *testing.T) {
	placed := []transport.Addr{"a", "b", "c"}
	c := &catalog.Catalog{Collections: []*catalog.Collection{{ID: 1, Shards: []catalog.Shard{{Members: placed}}}}}
	shard := catalog.ShardID{Collection: 1}
	replicas := Replicas{voters: map[catalog.ShardID][]transport.Addr{shard: placed}}
	members := streamNodes("a", "b", "c", "d", "e")
	members[2].Retiring, members[3].Retiring = true, true
	due, _ := replicas.Review(time.Unix(1e9, 0), c, members)
	if want := []Replacement{{shard, "c", "e"}}; !slices.Equal(due, want) {
		t.Errorf("got %v, want %v", due, want)
	}
}
