package gateway

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/index/recall"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A search of 400 million rows touches about eighty regions.
func BenchmarkCover(b *testing.B) {
	for _, nodes := range []int{3, 30, 1000} {
		b.Run(fmt.Sprint(nodes, " nodes"), func(b *testing.B) {
			near, parts := make([]peer, min(nodes, 100)), make([]part, 80)
			for i := range parts {
				pair := rand.Perm(len(near))
				parts[i].owners = []*peer{&near[pair[0]], &near[pair[1]]}
			}
			for b.Loop() {
				cover(parts, nil, false)
			}
		})
	}
}

// askedFor returns the node to which a thrifty search gives each part, or nil.
func askedFor(t *testing.T, parts []part, avoid ...*peer) []*peer {
	for i := range parts {
		parts[i].id, parts[i].cells = view.RegionID(i), []uint32{0}
	}
	shares, ok := cover(parts, avoid, true)
	if !ok {
		t.Fatal("some part has no owner")
	}
	asked := make([]*peer, len(parts))
	for _, s := range shares {
		for _, p := range s.parts {
			asked[p.id] = s.peer
		}
	}
	return asked
}

func suspectedPeer(small bool) *peer {
	p := &peer{}
	p.small.Store(small)
	p.suspectUntil.Store(math.MaxInt64)
	return p
}

func TestCoverGivesEachPartToOneOfItsOwners(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		nodes := []*peer{suspectedPeer(false), suspectedPeer(true), suspectedPeer(true), {}, {}, {}, {}, {}, {}, {}}
		parts, avoid, thrifty := make([]part, 1+random.IntN(30)), nodes[random.IntN(len(nodes)):][:1], random.IntN(2) == 0
		for i := range parts {
			pair := random.Perm(len(nodes))
			parts[i] = part{id: view.RegionID(i), owners: []*peer{nodes[pair[0]], nodes[pair[1]]}, cells: []uint32{0}, worth: cellWorth(4*i, 120)}
		}
		shares, ok := cover(parts, avoid, thrifty)
		given := make([]int, len(parts))
		for _, s := range shares {
			for _, p := range s.parts {
				if given[p.id]++; s.peer == avoid[0] || !slices.Contains(p.owners, s.peer) {
					t.Fatalf("part %d went to the wrong node", p.id)
				}
			}
		}
		for i, times := range given {
			if !ok || times > 1 || times == 0 && (!thrifty || parts[i].worth >= certain) {
				t.Fatalf("part %d of worth %v was given %d times; thrifty is %v", i, parts[i].worth, times, thrifty)
			}
		}
	}
}

func TestASuspectIsAskedOnlyForWhatNobodyElseHas(t *testing.T) {
	large, small, a, b := suspectedPeer(false), suspectedPeer(true), &peer{}, &peer{}
	for name, c := range map[string]struct {
		parts []part
		want  []*peer
	}{
		"others have them":         {[]part{{owners: []*peer{large, a}, worth: 30}, {owners: []*peer{large, b}, worth: 50}}, []*peer{nil, b}},
		"nobody else has it":       {[]part{{owners: []*peer{large}, worth: 50}, {owners: []*peer{large, b}, worth: 50}}, []*peer{large, b}},
		"a small one is spared":    {[]part{{owners: []*peer{small}, worth: 50}}, []*peer{nil}},
		"but not from the nearest": {[]part{{owners: []*peer{small}, worth: cellWorth(0, 300)}}, []*peer{small}},
	} {
		if !slices.Equal(askedFor(t, c.parts), c.want) {
			t.Errorf("%s: the wrong nodes were asked", name)
		}
	}
}

func TestASwampedNodeIsAskedForItsNearerCells(t *testing.T) {
	for _, c := range []struct {
		small, thrifty bool
		cells, want    int
	}{{true, true, 40, 20}, {true, true, recall.MinNProbe + 1, recall.MinNProbe}, {true, true, 0, 0}, {true, false, 40, 40}, {false, true, 40, 40}} {
		parts := []part{{owners: []*peer{suspectedPeer(c.small)}, cells: make([]uint32, c.cells), worth: certain}}
		if shares, _ := cover(parts, nil, c.thrifty); len(shares[0].parts[0].cells) != c.want || len(parts[0].cells) != c.cells {
			t.Errorf("%+v: it was asked for %d", c, len(shares[0].parts[0].cells))
		}
	}
}

func TestOnlyAWeakPartMayGoWithoutAnOwner(t *testing.T) {
	gone := []*peer{{}}
	if askedFor(t, []part{{owners: gone, worth: 1}}, gone...)[0] != nil {
		t.Error("a node was asked twice")
	}
	if _, ok := cover([]part{{owners: gone, cells: []uint32{0}, worth: cellWorth(0, 300)}}, gone, true); ok {
		t.Error("the nearest cell went unsearched")
	}
}

func TestABusySmallNodeYieldsToItsPartner(t *testing.T) {
	g := &Gateway{Node: cluster.Node{Net: listen(t)}}
	members := []meta.Member{{Roles: []string{meta.GatewayRole}, Alive: true}}
	for addr, cores := range map[transport.Addr]int{"busy": 1, "idle": 1, "large": 4} {
		members = append(members, meta.Member{Addr: addr, Cores: cores, Roles: []string{meta.QueryRole}, Alive: true})
	}
	busy, idle, large := g.peers.of("busy"), g.peers.of("idle"), g.peers.of("large")
	for range 4 * weighings {
		for range 2000 {
			busy.asked(nil)
			large.asked(nil)
		}
		g.weigh(members, time.Second)
	}
	busy.inFlight.Store(0)
	large.inFlight.Store(0)
	for first, want := range map[*peer]*peer{busy: idle, large: large} {
		if askedFor(t, []part{{owners: []*peer{first, idle}, worth: certain}, {owners: []*peer{first}, worth: visitCost - 1}})[0] != want {
			t.Errorf("of %s and an idle node that holds a little less, %s was not asked", first.addr, want.addr)
		}
	}
	if busy.gap != packetGap || large.gap != 0 {
		t.Errorf("packets are spaced by %v to a small node, and %v to a large one", busy.gap, large.gap)
	}
}
