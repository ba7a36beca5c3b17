package fanout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A search of 400 million rows touches about eighty regions.
func BenchmarkCover(b *testing.B) {
	for _, nodes := range []int{3, 30, 1000} {
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			near, parts := make([]Peer, min(nodes, 100)), make([]Part, 80)
			for i := range parts {
				pair := rand.Perm(len(near))
				parts[i].Owners = []*Peer{&near[pair[0]], &near[pair[1]]}
			}
			for b.Loop() {
				Assign(parts, nil, false)
			}
		})
	}
}

// askedFor returns the node to which a pruned search gives each part, or nil.
func askedFor(t *testing.T, parts []Part, avoid ...*Peer) []*Peer {
	for i := range parts {
		parts[i].ID, parts[i].Cells = view.RegionID(i), []uint32{0}
	}
	assignments, ok := Assign(parts, avoid, true)
	if !ok {
		t.Fatal("some part has no owner")
	}
	asked := make([]*Peer, len(parts))
	for _, s := range assignments {
		for _, p := range s.Parts {
			asked[p.ID] = s.Peer
		}
	}
	return asked
}

func suspectedPeer(small bool) *Peer {
	p := &Peer{}
	p.small.Store(small)
	p.suspectUntil.Store(math.MaxInt64)
	return p
}

func TestCoverGivesEachPartToOneOfItsOwners(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		nodes := []*Peer{suspectedPeer(false), suspectedPeer(true), suspectedPeer(true), {}, {}, {}, {}, {}, {}, {}}
		parts, avoid, prune := make([]Part, 1+random.IntN(30)), nodes[random.IntN(len(nodes)):][:1], random.IntN(2) == 0
		for i := range parts {
			pair := random.Perm(len(nodes))
			parts[i] = Part{ID: view.RegionID(i), Owners: []*Peer{nodes[pair[0]], nodes[pair[1]]}, Cells: []uint32{0}, Benefit: Required / float32(1+i*i/8)}
		}
		assignments, ok := Assign(parts, avoid, prune)
		given := make([]int, len(parts))
		for _, s := range assignments {
			for _, p := range s.Parts {
				if given[p.ID]++; s.Peer == avoid[0] || !slices.Contains(p.Owners, s.Peer) {
					t.Fatalf("part %d went to the wrong node", p.ID)
				}
			}
		}
		for i, times := range given {
			if !ok || times > 1 || times == 0 && (!prune || parts[i].Benefit >= Required) {
				t.Fatalf("part %d of worth %v was given %d times; prune is %v", i, parts[i].Benefit, times, prune)
			}
		}
	}
}

func TestASuspectIsAskedOnlyForWhatNobodyElseHas(t *testing.T) {
	large, small, a, b := suspectedPeer(false), suspectedPeer(true), &Peer{}, &Peer{}
	for name, c := range map[string]struct {
		parts []Part
		want  []*Peer
	}{
		"others have them":         {[]Part{{Owners: []*Peer{large, a}, Benefit: 30}, {Owners: []*Peer{large, b}, Benefit: 50}}, []*Peer{nil, b}},
		"nobody else has it":       {[]Part{{Owners: []*Peer{large}, Benefit: 50}, {Owners: []*Peer{large, b}, Benefit: 50}}, []*Peer{large, b}},
		"a small one is spared":    {[]Part{{Owners: []*Peer{small}, Benefit: 50}}, []*Peer{nil}},
		"but not from the nearest": {[]Part{{Owners: []*Peer{small}, Benefit: Required}}, []*Peer{small}},
	} {
		if !slices.Equal(askedFor(t, c.parts), c.want) {
			t.Errorf("%s: the wrong nodes were asked", name)
		}
	}
}

func TestASwampedNodeIsAskedForItsNearerCells(t *testing.T) {
	for _, c := range []struct {
		small, prune bool
		cells, want  int
	}{{true, true, 40, 20}, {true, true, recall.MinNProbe + 1, recall.MinNProbe}, {true, true, 0, 0}, {true, false, 40, 40}, {false, true, 40, 40}} {
		parts := []Part{{Owners: []*Peer{suspectedPeer(c.small)}, Cells: make([]uint32, c.cells), Benefit: Required}}
		if assignments, _ := Assign(parts, nil, c.prune); len(assignments[0].Parts[0].Cells) != c.want || len(parts[0].Cells) != c.cells {
			t.Errorf("%+v: it was asked for %d", c, len(assignments[0].Parts[0].Cells))
		}
	}
}

func TestOnlyAWeakPartMayGoWithoutAnOwner(t *testing.T) {
	gone := []*Peer{{}}
	if askedFor(t, []Part{{Owners: gone, Benefit: 1}}, gone...)[0] != nil {
		t.Error("a node was asked twice")
	}
	if _, ok := Assign([]Part{{Owners: gone, Cells: []uint32{0}, Benefit: Required}}, gone, true); ok {
		t.Error("the nearest cell went unsearched")
	}
}

func TestABusySmallNodeYieldsToItsPartner(t *testing.T) {
	client := NewClient(listen(t), nil)
	members := []meta.Member{{Roles: []string{meta.GatewayRole}, Alive: true}}
	for addr, cores := range map[transport.Addr]int{"busy": 1, "idle": 1, "large": 4} {
		members = append(members, meta.Member{Addr: addr, Cores: cores, Roles: []string{meta.QueryRole}, Alive: true})
	}
	busy, idle, large := client.QueryNodes.of("busy"), client.QueryNodes.of("idle"), client.QueryNodes.of("large")
	for range 4 * weighings {
		for range 2000 {
			busy.asked(nil, 0)
			large.asked(nil, 0)
		}
		client.weigh(members, time.Second)
	}
	busy.inFlight.Store(0)
	large.inFlight.Store(0)
	for first, want := range map[*Peer]*Peer{busy: idle, large: large} {
		if askedFor(t, []Part{{Owners: []*Peer{first, idle}, Benefit: Required}, {Owners: []*Peer{first}, Benefit: VisitCost - 1}})[0] != want {
			t.Errorf("of %s and an idle node that holds a little less, %s was not asked", first.Addr, want.Addr)
		}
	}
	if busy.gap != packetGap || large.gap != 0 {
		t.Errorf("packets are spaced by %v to a small node, and %v to a large one", busy.gap, large.gap)
	}
}

func TestPartsFollowAChangeOfOwner(t *testing.T) {
	var ps Tracker
	region := func(id view.RegionID, owners ...transport.Addr) view.Region {
		return view.Region{ID: id, Owners: owners}
	}
	last := ps.Parts([]view.Region{region(1, "a", "b"), region(2, "a", "b"), region(3, "c"), region(5, "c")}, nil)
	next := []view.Region{region(2, "a", "c"), region(3, "c"), region(4, "c"), region(5, "c", "a"), region(6, "b")}
	for i, p := range ps.Parts(next, last) {
		if p.ID != next[i].ID || !slices.Equal(p.Owners, ps.Resolve(next[i].Owners)) {
			t.Errorf("region %d has the wrong part", next[i].ID)
		}
	}
}
