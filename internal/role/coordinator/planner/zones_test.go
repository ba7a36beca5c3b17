package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// newZonedWorld has two query nodes in each of three zones, once setZones has been called.
func newZonedWorld(t *testing.T, seed uint64) *world {
	return newWorld(t, seed, "index-1", "index-2", "query-1", "query-2", "query-3", "query-4", "query-5", "query-6")
}

// setZones gives the query nodes a zone each, by its letter.
func (w *world) setZones(letters string) {
	w.zones = zone.Map{}
	for i, letter := range letters {
		w.zones[transport.Addr(fmt.Sprint("query-", i+1))] = string(letter)
	}
	w.announce()
}

func (w *world) separated() bool {
	return w.replicated() && !slices.ContainsFunc(w.view().Regions, func(r view.Region) bool { return w.zones.Confined(r.Owners) })
}

// expectNoNewlyConfined fails if any view since one has put together the copies of a region that is new, or was in two zones.
func (w *world) expectNoNewlyConfined(since view.Number) {
	w.t.Helper()
	for n := since + 1; n <= w.view().Number; n++ {
		for _, r := range w.published[n].Regions {
			before := w.published[n-1].Region(r.ID)
			wasConfined := before != nil && len(before.Owners) > 1 && w.zones.Confined(before.Owners)
			w.expect(len(r.Owners) < 2 || wasConfined || !w.zones.Confined(r.Owners), "view %d has region %d on %v", n, r.ID, r.Owners)
		}
	}
}

func TestRegionsStayInTwoZonesThroughSplitsDrainsAndTheLossOfAZone(t *testing.T) {
	for seed := range uint64(4) {
		w := newZonedWorld(t, seed)
		w.setZones("aabbcc")
		w.fill(1500)
		w.planner().SetDrained([]transport.Addr{"query-1", "query-3"})
		w.insert(1500, 2500)
		w.run(time.Minute)
		w.planner().SetDrained(nil)
		w.run(time.Minute)
		w.bury("query-5")
		w.bury("query-6")
		w.insert(2500, 3000)
		w.until("the two zones that are left have a copy each", time.Minute, func() bool {
			return w.separated() && !slices.Contains(w.view().Owners(), "query-5") && !slices.Contains(w.view().Owners(), "query-6")
		})
		w.join("query-5")
		w.join("query-6")
		w.run(time.Minute)
		w.expect(w.separated() && len(w.view().Owners()) == 6, "the zone was not given its share again")
		w.expectNoNewlyConfined(0)
	}
}

func TestRegionsSeparateWhenZonesAreAddedOrChanged(t *testing.T) {
	w := newZonedWorld(t, 1)
	w.fill(3000)
	for _, letters := range []string{"aabbcc", "abcabc", "aaaabb", "baaaaa"} {
		w.run(time.Minute)
		began := w.view().Number
		w.setZones(letters)
		w.planner().placer.review() // A real node restarts to change its zone, which has this effect.
		w.until("no region is in one zone", time.Minute, w.separated)
		w.run(time.Minute)
		w.expectNoNewlyConfined(began)
		w.expect(w.planner().Misplaced() == 0, "the moves have not ended")
	}
}

func TestMovingBothCopiesNeverPassesThroughOneZone(t *testing.T) {
	p := &placer{env: &env{zones: letterZones("a1", "a2", "b1", "b2")}}
	r := &view.Region{Owners: []transport.Addr{"a1", "b1"}}
	for to, want := range map[transport.Addr]transport.Addr{"a2": "a1", "b2": "b1"} {
		if from := p.displaced(r, []transport.Addr{"b2", "a2"}, to); from != want {
			t.Errorf("%s would replace %s", to, from)
		}
	}
}

func TestNodesThatAreLowOnMemoryDoNotTakeOverALostZonesCopies(t *testing.T) {
	w := newZonedWorld(t, 1)
	w.setZones("aabbcc")
	w.fill(1500)
	w.run(time.Minute)
	setLow := func(low bool) {
		for _, n := range w.nodes {
			n.lowMemory = low
		}
	}
	setLow(true)
	w.run(2 * heatEvery)
	w.bury("query-5")
	w.bury("query-6")
	w.run(time.Minute)
	w.expect(!w.replicated(), "every region was given a second copy")
	w.insert(1500, 1600)
	w.untilSealed(time.Minute)
	setLow(false)
	w.until("there is room for the second copies", time.Minute, w.separated)
}

func TestAPlannerThatReachesOnlyItsOwnZoneMovesNothing(t *testing.T) {
	w := newZonedWorld(t, 1)
	w.setZones("aabbcc")
	w.fill(1500)
	w.run(time.Minute)
	setPaused := func(paused bool) {
		for _, addr := range []transport.Addr{"query-3", "query-4", "query-5", "query-6"} {
			w.node(addr).paused = paused
		}
	}
	setPaused(true)
	w.insert(1500, 2000)
	w.run(time.Minute)
	w.expect(w.planner().CutOff() && w.separated(), "it took the other zones for lost")
	setPaused(false)
	w.untilSealed(time.Minute)
	w.expectNoNewlyConfined(0)

	setPaused(true)
	for _, n := range w.nodes {
		n.unlisted = n.paused
	}
	w.announce()
	w.insert(2000, 2100)
	w.untilSealed(time.Minute) // Now etcd agrees that they are gone, so the one zone serves everything.
}

// letterZones puts each node in the zone that its first letter names.
func letterZones(addrs ...transport.Addr) zone.Map {
	zones := zone.Map{}
	for _, addr := range addrs {
		zones[addr] = string(addr[:1])
	}
	return zones
}

// zonedMembers makes members with some roles from a list such as "a1 b1 -c1", where c1 is dead.
func zonedMembers(list string, roles ...string) (members []meta.Member) {
	for _, word := range strings.Fields(list) {
		name, dead := strings.CutPrefix(word, "-")
		members = append(members, meta.Member{Name: name, Addr: transport.Addr(name), Zone: name[:1], Roles: roles, Alive: !dead})
	}
	return members
}

// zonedLogs runs Replicas against logs that follow the catalog at once.
type zonedLogs struct {
	Replicas
	catalog.Catalog
	now time.Time
}

func newZonedLogs(shards ...string) *zonedLogs {
	c := &catalog.Collection{ID: 1, Name: "c"}
	for _, list := range shards {
		var shard catalog.Shard
		for _, m := range zonedMembers(list) {
			shard.Members = append(shard.Members, m.Addr)
		}
		c.Shards = append(c.Shards, shard)
	}
	return &zonedLogs{Catalog: catalog.Catalog{Collections: []*catalog.Collection{c}}, now: time.Unix(1e9, 0)}
}

// run lets time pass with some nodes, and returns where the shards then are. The first member of each leads it.
func (l *zonedLogs) run(d time.Duration, nodes string) string {
	for end := l.now.Add(d); l.now.Before(end); l.now = l.now.Add(time.Second) {
		said := map[transport.Addr]protocol.Standings{}
		for i, shard := range l.Collections[0].Shards {
			standings := said[shard.Members[0]]
			standings.Replicas = append(standings.Replicas, protocol.Standing{Shard: catalog.ShardID{Collection: 1, Index: i}, Term: 1, Leading: true, Voters: shard.Members})
			said[shard.Members[0]] = standings
		}
		l.Observe(said)
		due, _ := l.Review(l.now, &l.Catalog, zonedMembers(nodes, meta.StreamRole))
		for _, r := range due {
			r.Apply(&l.Catalog)
		}
	}
	var shards []string
	for _, shard := range l.Collections[0].Shards {
		shards = append(shards, fmt.Sprint(shard.Members))
	}
	return strings.Join(shards, "")
}

func TestReplicasKeepToDifferentZones(t *testing.T) {
	expect := func(what, got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("%s: got %s, want %s", what, got, want)
		}
	}
	l := newZonedLogs("a1 b1 c1")
	expect("a dead node is replaced within its zone", l.run(2*replaceAfter, "a1 a2 b1 b2 -c1 c2"), "[a1 b1 c2]")
	expect("a zone is waited for", l.run(doubleUpAfter-time.Second, "a1 a2 b1 b2 -c1 -c2"), "[a1 b1 c2]")
	expect("but not for ever", l.run(3*time.Second, "a1 a2 b1 b2 -c1 -c2"), "[a1 b1 a2]")
	expect("a follower moves back at once", l.run(time.Second, "a1 a2 b1 b2 c1 -c2"), "[a1 b1 c1]")
	l.Drained = []transport.Addr{"b1"}
	expect("a drain stays within the zone", l.run(time.Second, "a1 a2 b1 b2 c1 c2"), "[a1 b2 c1]")
	expect("a fourth zone takes over at the usual time", l.run(2*replaceAfter, "a1 a2 b2 -c1 -c2 d1"), "[a1 b2 d1]")

	expect("zones are added", newZonedLogs("a1 a2 a3").run(3*time.Second, "a1 a2 a3 b1 c1"), "[a1 b1 c1]")
	expect("two zones are the best there is", newZonedLogs("a1 a2 a3").run(time.Hour, "a1 a2 a3 b1 b2"), "[a1 b1 a3]")
	expect("evening out stays within each zone", newZonedLogs("a1 b1 c1", "a1 b1 c1", "a1 b1 c1").run(time.Hour, "a1 a2 a3 a4 b1 c1"),
		"[a2 b1 c1][a3 b1 c1][a1 b1 c1]")
}

func TestIndexJobsAndDeltaRelaysSpanTheZones(t *testing.T) {
	c := newCrowd(t)
	c.join(100, 1)
	c.SetMembers(append(c.members[1:], zonedMembers("a1 a2 a3 a4 a5 a6 a7 a8 a9 b1 b2 c1 c2 c3 c4 c5", meta.IndexRole, meta.GatewayRole)...))
	if _, most := c.zones.Fullest(c.workers.active()); len(c.workers.active()) != minWorkers || most > 3 {
		t.Errorf("jobs go to %v", c.workers.active())
	}
	for _, h := range c.nodes.all {
		if chosen := c.Couriers(h.addr); len(chosen) != 2 || c.zones.Confined(chosen) {
			t.Fatalf("%s is sent its deltas by %v", h.addr, chosen)
		}
	}
}

func TestZoneRisks(t *testing.T) {
	roles := []string{meta.StreamRole, meta.QueryRole, meta.IndexRole, meta.GatewayRole}
	for name, c := range map[string]struct {
		metas, others, shard, voters string
		owners                       []transport.Addr
		want                         string
	}{
		"all is spread":                   {"a0 b0 c0", "a1 a2 b1 c1", "a1 b1 c1", "a1 b1 c1", []transport.Addr{"a1", "b1"}, ""},
		"there is only one zone":          {"a0", "a1 a2 a3", "a1 a2 a3", "", []transport.Addr{"a1", "a2"}, ""},
		"copies share a zone":             {"a0 b0 c0", "a1 a2 b1 c1", "a1 a2 c1", "", []transport.Addr{"a1", "a2"}, "shards regions"},
		"the log has yet to follow":       {"a0 b0 c0", "a1 a2 b1 c1", "a1 b1 c1", "a1 a2 b1 c1", []transport.Addr{"a1", "b1"}, "shards"},
		"a zone is down":                  {"a0 b0 -c0", "a1 b1 -c1", "a1 b1 c1", "", []transport.Addr{"a1", "c1"}, "shards regions roles"},
		"two meta nodes share a zone":     {"a0 a9 c0", "a1 b1 c1", "a1 b1 c1", "", []transport.Addr{"a1", "b1"}, "roles"},
		"all but meta nodes share a zone": {"a0 b0 c0", "a1 a2 a3", "a1 a2 a3", "", []transport.Addr{"a1", "a2"}, "shards regions roles roles"},
	} {
		d := Deployment{
			Members: slices.Concat(zonedMembers(c.metas, meta.MetaRole), zonedMembers(c.others, roles...)), EmbeddedEtcd: true,
			Catalog: &newZonedLogs(c.shard).Catalog, Views: map[string]*view.View{"c": {Regions: []view.Region{{Owners: c.owners}}}},
			Voters: map[catalog.ShardID][]transport.Addr{{Collection: 1}: newZonedLogs(c.voters).Collections[0].Shards[0].Members},
		}
		var kinds []string
		for _, risk := range d.ZoneRisks() {
			kinds = append(kinds, risk.Kind)
		}
		if got := strings.Join(kinds, " "); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
		d.Members[0].Zone = ""
		if risks := d.ZoneRisks(); len(risks) == 0 || risks[0].Kind != UnzonedNodes {
			t.Errorf("%s: a node without a zone gave %v", name, risks)
		}
	}
}

// A third of a large cluster stops for five minutes. No region may lose its last copy, and each lost copy is made once.
func TestALargeClusterLosesAZoneAndRegainsIt(t *testing.T) {
	g := newGrowth(t)
	g.add(180)
	var lost []transport.Addr
	for i := 1; i < len(g.members); i++ {
		g.members[i].Zone = fmt.Sprint("zone-", i%3)
		if i%3 == 0 {
			lost = append(lost, g.members[i].Addr)
		}
	}
	g.SetMembers(g.members)
	g.placer.review()
	total := copies * len(g.view.Regions)
	expectSeparated := func(when string) {
		t.Helper()
		for _, r := range g.view.Regions {
			if g.zones.Confined(r.Owners) {
				t.Fatalf("%s, region %d is on %v", when, r.ID, r.Owners)
			}
		}
	}
	g.settle("zones added", 10*time.Minute, 2*total)
	expectSeparated("with three zones")
	g.writes = g.now
	for _, node := range lost {
		g.stopped[node] = g.now.Add(5 * time.Minute)
	}
	g.run(4 * time.Minute)
	expectSeparated("with two zones")
	t.Logf("a zone lost: %d moves for %d copies; floor %v old, views %v apart at most", g.moves, total, g.floorAge, g.pause)
	if g.replays > 0 || g.moves > total/2 || slices.ContainsFunc(g.view.Owners(), func(o transport.Addr) bool { return slices.Contains(lost, o) }) {
		t.Fatalf("there were %d moves and %d replays, and %d owners are left", g.moves, g.replays, len(g.view.Owners()))
	}
	g.moves = 0
	g.run(time.Minute + downAfter)
	g.settle("the zone returned", 10*time.Minute, total/2)
	expectSeparated("afterwards")
}
