package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

func addrs(n int) (nodes []transport.Addr) {
	for i := range n {
		nodes = append(nodes, transport.Addr(fmt.Sprint("node-", i)))
	}
	return nodes
}

// settle makes moves until there are none, and returns how many it made.
func settle(t *testing.T, nodes []transport.Addr, regions []Region) (made int) {
	for range 1000 {
		moves := New(nodes, regions).Moves(5000)
		if len(moves) == 0 {
			return made
		}
		for _, m := range moves {
			r := &regions[m.Region]
			r.Owners = slices.DeleteFunc(append(r.Owners, m.To), func(o transport.Addr) bool { return o == m.From || !slices.Contains(nodes, o) })
		}
		made += len(moves)
	}
	t.Fatal("the moves never end")
	return 0
}

func checkBalance(t *testing.T, nodes []transport.Addr, regions []Region) {
	t.Helper()
	l := New(nodes, regions)
	for _, r := range l.regions {
		if len(r.holders) != r.Copies || len(r.Owners) != r.Copies {
			t.Fatalf("region %d is on %v", r.ID, r.Owners)
		}
	}
	for _, n := range l.nodes {
		if share := float64(n.load) / l.mean(); share < 1-slack || share > 1+slack {
			t.Fatalf("%s has %.2f of the mean", n.addr, share)
		}
	}
}

func TestAChangeOfNodesMovesAProportionateShare(t *testing.T) {
	random, regions := rand.New(rand.NewPCG(1, 2)), make([]Region, 400)
	for i := range regions {
		regions[i] = Region{ID: view.RegionID(i), Rows: 500 + random.IntN(500), Copies: 2}
	}
	settle(t, addrs(10), regions)
	for _, nodes := range [][]transport.Addr{addrs(11), addrs(11)[1:]} {
		if moved, share := settle(t, nodes, regions), 2*len(regions)/10; moved == 0 || moved > share*3/2 {
			t.Fatalf("%d copies moved, and a node holds about %d", moved, share)
		}
		checkBalance(t, nodes, regions)
	}
}

func TestPlaceKeepsOwnersAndNeverDoublesUp(t *testing.T) {
	if got := New(addrs(1), nil).Place(Region{Copies: 2}); len(got) != 1 {
		t.Fatalf("one node, but owners %v", got)
	}
	got := New(addrs(3), nil).Place(Region{Copies: 2, Owners: []transport.Addr{"gone", "node-2"}})
	if len(got) != 2 || got[0] != "node-2" || got[1] == "node-2" {
		t.Fatalf("owners %v", got)
	}
}
