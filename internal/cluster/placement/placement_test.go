package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

func addrs(n int) (nodes []Node) {
	for i := range n {
		nodes = append(nodes, Node{Addr: transport.Addr(fmt.Sprint("node-", i))})
	}
	return nodes
}

// settle moves copies until none is to move, and returns how many it did.
func settle(t *testing.T, nodes []Node, regions []Region) (made int) {
	for range 1000 {
		before := made
		for i, owners := range New(nodes, regions).Settle() {
			made += len(slices.DeleteFunc(slices.Clone(owners), func(o transport.Addr) bool { return slices.Contains(regions[i].Owners, o) }))
			regions[i].Owners = owners
		}
		if made == before {
			return made
		}
	}
	t.Fatal("the moves never end")
	return 0
}

func checkBalance(t *testing.T, nodes []Node, regions []Region) {
	t.Helper()
	l := New(nodes, regions)
	for _, r := range l.regions {
		if len(r.holders) != r.Copies || len(r.Owners) != r.Copies {
			t.Fatalf("a region is on %v", r.Owners)
		}
	}
	for _, n := range l.nodes {
		if share := l.load(n, 0); share < 1-slack || share > 1+slack {
			t.Fatalf("%s has %.2f of the mean", n.Addr, share)
		}
	}
}

// scatter returns regions spread over a square, which is not at the origin.
func scatter(n int) []Region {
	random, regions := rand.New(rand.NewPCG(1, 2)), make([]Region, n)
	for i := range regions {
		centre := []float32{5 + random.Float32(), 5 + random.Float32()}
		regions[i] = Region{Rows: 500 + random.IntN(500), Sketch: Sketch(centre), Copies: 2}
	}
	return regions
}

func TestAChangeOfNodesMovesAProportionateShare(t *testing.T) {
	regions := scatter(400)
	settle(t, addrs(10), regions)
	for _, nodes := range [][]Node{addrs(11), addrs(11)[1:]} {
		if moved, share := settle(t, nodes, regions), 2*len(regions)/10; moved == 0 || moved > share*3/2 {
			t.Fatalf("%d copies moved, and a node holds about %d", moved, share)
		}
		checkBalance(t, nodes, regions)
	}
}

func TestNeighboursShareNodes(t *testing.T) {
	regions, nodes := scatter(400), addrs(16)
	settle(t, nodes, regions)
	l, total := New(nodes, regions), 0.0
	for _, r := range l.regions {
		total += cost(r, worst(r, r.holders))
	}
	// At random it would be 1/6, and with perfect squares of an eighth each, 1/48.
	if mean := total / float64(len(regions)); mean > 1.0/24 {
		t.Fatalf("regions lie %.3f from their nodes' middles", mean)
	}
}

func TestTheHalvesOfASplitStayWithTheirParentsOwners(t *testing.T) {
	regions, nodes := scatter(400), addrs(10)
	settle(t, nodes, regions)
	stayed := 0
	for i, half := range regions {
		half.Rows /= 2
		for _, owner := range New(nodes, slices.Delete(slices.Clone(regions), i, i+1)).Place(half) {
			if slices.Contains(half.Owners, owner) {
				stayed++
			}
		}
	}
	if stayed < 2*len(regions)*9/10 {
		t.Fatalf("only %d of %d copies stayed", stayed, 2*len(regions))
	}
}

func TestPlaceUsesEachLiveNodeOnce(t *testing.T) {
	for nodes, want := range []int{0, 1, 2, 2} {
		got := New(addrs(nodes), nil).Place(Region{Copies: 2, Owners: []transport.Addr{"gone", "node-0"}})
		if slices.Contains(got, "gone") || len(slices.Compact(got)) != want {
			t.Fatalf("of %d nodes, owners %v", nodes, got)
		}
	}
}

func TestSharesFollowCores(t *testing.T) {
	regions, nodes := scatter(800), addrs(30)
	nodes[0].Cores, nodes[1].Cores, nodes[2].Cores = 4, 4, 8
	settle(t, nodes[:3], regions)
	settle(t, nodes, regions)
	checkBalance(t, nodes, regions)
}
