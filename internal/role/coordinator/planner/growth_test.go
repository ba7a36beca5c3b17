package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// growth is a crowd on a poor network: links go cold, and machines stop for a while.
type growth struct {
	*crowd
	random  *rand.Rand
	writes  time.Time // when they began
	results map[time.Time][]func()
	stopped map[transport.Addr]time.Time    // until when
	used    map[[2]transport.Addr]time.Time // when each link last was
	busy    map[transport.Addr]time.Time    // until when its loans take all its cores
	held    map[transport.Addr]map[view.RegionID]bool

	// Since the last report:
	moves, replays  int
	floorAge, pause time.Duration // the greatest, and the longest between views
}

func newGrowth(t *testing.T) *growth {
	g := &growth{
		crowd: newCrowd(t), random: rand.New(rand.NewPCG(3, 4)), results: map[time.Time][]func(){},
		stopped: map[transport.Addr]time.Time{}, used: map[[2]transport.Addr]time.Time{},
		busy: map[transport.Addr]time.Time{}, held: map[transport.Addr]map[view.RegionID]bool{},
	}
	for i := range g.members {
		g.members[i].Cores, g.held[g.members[i].Addr] = 3, map[view.RegionID]bool{}
	}
	for owner, regions := range view.Shares(g.view.Regions) {
		for _, r := range regions {
			g.held[owner][r.ID] = true
		}
	}
	g.nodes.all, g.nodes.byAddr = nil, nil
	g.SetMembers(g.members)
	return g
}

func (g *growth) between(low, high time.Duration) time.Duration {
	return low + time.Duration(g.random.Int64N(int64(high-low)))
}

// add starts nodes over a quarter of a minute.
func (g *growth) add(nodes int) {
	for range 10 {
		g.join(nodes/10, 1)
		for _, m := range g.members[len(g.members)-nodes/10:] {
			g.held[m.Addr] = map[view.RegionID]bool{}
		}
		g.run(1500 * time.Millisecond)
	}
}

func (g *growth) run(d time.Duration) {
	for end := g.now.Add(d); g.now.Before(end); {
		g.tick()
	}
}

func (g *growth) tick() {
	now := g.now.Add(crowdTick)
	g.now = now
	if g.random.IntN(int(30*time.Minute/crowdTick)) < len(g.members) {
		node := g.members[1+g.random.IntN(len(g.members)-1)].Addr
		g.stopped[node] = later(g.stopped[node], now.Add(g.between(300*time.Millisecond, 2700*time.Millisecond)))
	}
	for _, deliver := range g.results[now] {
		deliver()
	}
	delete(g.results, now)
	for _, call := range g.Step(now).Start {
		g.start(call)
	}
	if !g.writes.IsZero() {
		g.floorAge = max(g.floorAge, now.Sub(later(g.writes, g.view.Floor.Time())))
		g.pause = max(g.pause, now.Sub(later(g.writes, g.publisher.last)))
	}
}

func later(a, b time.Time) time.Time {
	return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare)
}

func (g *growth) start(call Call) {
	const silence = 4 * time.Second // after which a link breaks
	ends, err := later(g.now, g.stopped[call.To]), error(nil)
	switch _, settles := call.Request.(*Settle); {
	case ends.Sub(g.now) > silence:
		ends, err = g.now.Add(silence), failure.Unavailable
	case settles:
		ends = ends.Add(2 * time.Second)
	case call.Kind == protocol.KindPrepare:
		ends = ends.Add(g.between(200*time.Millisecond, 500*time.Millisecond))
	case call.Kind == protocol.KindSealJob:
		ends = ends.Add(time.Second)
	case call.Kind == protocol.KindPreload:
		ends = g.loan(call.Request.(*view.View).Regions[0].Owners[0], call.To, ends)
	}
	ends = ends.Truncate(crowdTick).Add(crowdTick)
	g.results[ends] = append(g.results[ends], func() {
		if err != nil {
			g.Done(g.now, call.ID, nil, err)
		} else {
			g.Done(g.now, call.ID, g.answer(call), nil)
		}
	})
}

// loan returns when one ends. It takes a quarter of a second of a core at each end, and
// 0.9 s at least, after up to 3 s for a cold link.
func (g *growth) loan(from, to transport.Addr, begins time.Time) time.Time {
	g.moves++
	link := [2]transport.Addr{from, to}
	if begins = later(begins, g.stopped[from]); g.now.Sub(g.used[link]) > 30*time.Second {
		begins = begins.Add(g.between(0, 3*time.Second))
	}
	ends := begins.Add(900 * time.Millisecond)
	for _, node := range link {
		g.busy[node] = later(g.busy[node], g.now).Add(250 * time.Millisecond / time.Duration(g.nodes.byAddr[node].cores))
		ends = later(ends, g.busy[node])
	}
	g.used[link] = ends
	return ends
}

func (g *growth) answer(call Call) any {
	if job, ok := call.Request.(protocol.CheckpointJob); ok {
		return fakeCheckpoint(job, func(r *view.Region) protocol.RegionState { return protocol.RegionState{ID: r.ID, Live: r.Rows} })
	}
	v, ok := call.Request.(*view.View)
	if _, asked := call.Request.(protocol.AskBacklog); asked && g.writes.IsZero() {
		return protocol.Backlog{Newest: hlc.At(g.now)}
	} else if !ok {
		return g.crowd.answer(call)
	}
	var prepared protocol.Prepared
	for _, r := range v.Regions {
		if call.Kind == protocol.KindPreload {
			g.held[call.To][r.ID] = true
		}
		if g.held[call.To][r.ID] {
			prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: r.ID, Live: r.Rows})
		} else if !slices.ContainsFunc(r.Owners, func(o transport.Addr) bool { return g.held[o][r.ID] }) {
			g.replays++
		}
	}
	return prepared
}

// settle runs until nothing is left to move, and holds the outcome to some limits.
func (g *growth) settle(what string, within time.Duration, moves int) {
	began := g.now
	for calm := g.now; g.now.Sub(calm) < 2*reviewEvery; g.tick() {
		if g.Misplaced() > 0 {
			if calm = g.now; calm.Sub(began) > within {
				g.t.Fatalf("%s: %d regions have yet to move after %v", what, g.Misplaced(), within)
			}
		}
	}
	var loads []int
	for owner, regions := range view.Shares(g.view.Regions) {
		loads = append(loads, len(regions)/g.nodes.byAddr[owner].cores)
	}
	g.t.Logf("%s: %v, %d moves; %d owners with %d to %d regions a core; floor %v old, views %v apart at most",
		what, g.now.Sub(began)-2*reviewEvery, g.moves, len(loads), slices.Min(loads), slices.Max(loads), g.floorAge, g.pause)
	if g.moves > moves || g.replays > 0 || len(loads) != len(g.nodes.all)-len(g.drained) {
		g.t.Fatalf("%s: at most %d moves were expected, and no region without a copy (%d)", what, moves, g.replays)
	}
	g.moves, g.floorAge, g.pause = 0, 0, 0
}

// grow adds nodes, who should take their share of the copies and not many more.
func (g *growth) grow(nodes int, within time.Duration) {
	g.add(nodes)
	cores := 0
	for _, h := range g.nodes.all {
		cores += h.cores
	}
	g.settle(fmt.Sprint(len(g.nodes.all), " nodes"), within, copies*len(g.view.Regions)*nodes/cores*3/2)
}

// stop silences some members for about d, not all at the same moment, and has etcd notice.
func (g *growth) stop(members []meta.Member, d time.Duration) {
	began, delays := g.now, make([]time.Duration, len(members))
	for i := range delays {
		delays[i] = g.between(0, 2*time.Second).Truncate(crowdTick)
	}
	for g.now.Sub(began) <= d+2*time.Second {
		for i := range members {
			switch g.now.Sub(began) - delays[i] {
			case 0:
				g.stopped[members[i].Addr] = g.now.Add(d)
			case 5 * time.Second, d:
				members[i].Alive = !members[i].Alive
				g.SetMembers(g.members)
			}
		}
		g.tick()
	}
}

func (g *growth) wantPace(floor, pause time.Duration) {
	if g.floorAge > floor || g.pause > pause {
		g.t.Errorf("the floor was %v old, and there were %v between views", g.floorAge, g.pause)
	}
}

// An idle cluster of large nodes is joined by small ones, a batch at a time. The large ones
// are drained and return as index nodes. Then it is written to, and nodes fail.
func TestGrowthOnAPoorNetwork(t *testing.T) {
	g := newGrowth(t)
	all := copies * len(g.view.Regions)
	g.run(2 * downAfter)
	g.settle("the start", 10*time.Minute, all)
	g.grow(130, 5*time.Minute) // all from thirty lenders
	g.grow(130, 2*time.Minute)

	var old []transport.Addr
	for _, m := range g.members[1:31] {
		old = append(old, m.Addr)
	}
	g.SetDrained(old)
	g.settle("the drain", 2*time.Minute, all*2/5)
	for i := range old {
		g.members[1+i].Roles, g.members[1+i].Incarnation = []string{meta.IndexRole}, 1
	}
	g.SetMembers(g.members)
	g.SetDrained(nil)
	for range *crowdRegions / 1600 {
		g.grow(130, time.Minute)
	}
	if crew, couriers := g.workers.active(), g.Couriers("query-100"); len(crew) != 1+len(old)-len(g.workers.couriers()) || crew[0] != "index" || slices.Contains(crew, couriers[0]) {
		t.Errorf("jobs go to %v, and parcels come from %v", crew, couriers)
	}

	g.writes = g.now
	g.run(20 * time.Second)
	g.settle("the first writes", time.Minute, all/50)
	g.run(time.Minute)
	g.wantPace(12*time.Second, 6*time.Second)
	g.settle("a minute of writes", 0, 0)

	share := all / len(g.nodes.all)
	g.stop(g.members[40:41], 15*time.Second)
	g.wantPace(20*time.Second, 6*time.Second)
	g.settle("a long pause", time.Minute, 4*share)

	clear(g.held[g.members[50].Addr])
	g.members[50].Incarnation++
	g.SetMembers(g.members)
	g.run(15 * time.Second)
	g.wantPace(12*time.Second, 6*time.Second)
	g.settle("a restart", time.Minute, 4*share)

	var pair []meta.Member
	for i, m := range g.members {
		if slices.Contains(g.view.Regions[0].Owners, m.Addr) {
			j := 60 + len(pair)
			g.members[i], g.members[j], pair = g.members[j], m, append(pair, m)
		}
	}
	g.stop(g.members[60:62], 15*time.Second)
	g.settle("both owners of a region", time.Minute, 12*share)

	g.stop(g.members[100:200], 15*time.Second)
	g.settle("a hundred nodes out of reach", time.Minute, 4*share)
}

// A node says that it is low on memory only between batches, so no batch may be able to use up the rest.
func TestALostZonesCopiesArriveInSmallBatches(t *testing.T) {
	g := newGrowth(t)
	for i := range g.members {
		g.members[i].Zone = fmt.Sprint("zone-", i%3)
	}
	g.SetMembers(g.members)
	g.run(2 * downAfter)
	g.settle("the start", 20*time.Minute, copies*len(g.view.Regions))
	for i := 1; i < len(g.members); i += 3 {
		g.members[i].Alive, g.stopped[g.members[i].Addr] = false, g.now.Add(time.Hour)
	}
	g.SetMembers(g.members)
	seen := false
	for range time.Minute / crowdTick {
		g.tick()
		for _, b := range g.placer.batches {
			gains := slices.DeleteFunc(slices.Clone(b.moves), func(m move) bool { return m.from != "" })
			seen = seen || len(gains) > 0
			if held := len(g.nodes.byAddr[b.to].loaded); len(gains) > max(moveRegions, held/10) {
				t.Fatalf("%s holds %d regions, and was given %d more at once", b.to, held, len(gains))
			}
		}
	}
	if !seen {
		t.Error("no lost copy was replaced")
	}
}
