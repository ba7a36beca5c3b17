package planner

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var crowdRegions = flag.Int("regions", 2000, "regions in TestAThousandNodesJoin; 400 million rows make 8000")

// crowd runs a planner against nodes that hold no rows, and answer after fixed times.
type crowd struct {
	*Planner
	t       *testing.T
	members []meta.Member
	pending map[time.Time][]Call // by when they end
	lending map[transport.Addr]int
	counts  map[transport.Kind]int

	spareMemory int64
	probes      func(view.Region) uint64 // of one copy so far; or nil
}

const (
	crowdTick = 100 * time.Millisecond
	// The slow node takes longer to prepare a view than there is between views.
	slowNode transport.Addr = "query-7"
)

func (c *crowd) join(nodes, cores int) {
	for range nodes {
		c.members = append(c.members, meta.Member{Addr: transport.Addr(fmt.Sprint("query-", len(c.members))), Roles: []string{"query"}, Cores: cores, Alive: true})
	}
	c.SetMembers(c.members)
}

func (c *crowd) tick() {
	now := c.now.Add(crowdTick)
	for _, call := range c.pending[now] {
		c.Done(now, call.ID, c.answer(call), nil)
	}
	delete(c.pending, now)
	for _, call := range c.Step(now).Start {
		ticks := map[transport.Kind]int{protocol.KindPrepare: 4, protocol.KindPreload: 10, protocol.KindSealJob: 8}[call.Kind]
		if call.Kind == protocol.KindPrepare && call.To == slowNode {
			ticks = 40
		}
		if call.Kind == protocol.KindPreload {
			c.lend(call, 1)
		}
		if call.Kind == protocol.KindCheckpointJob { // These nodes cannot make one.
			continue
		}
		ends := now.Add(crowdTick * time.Duration(max(ticks, 1)))
		c.pending[ends] = append(c.pending[ends], call)
		c.counts[call.Kind]++
	}
}

func (c *crowd) lend(call Call, n int) {
	for _, r := range call.Request.(*view.View).Regions {
		lender := r.Owners[0]
		if c.lending[lender] += n; c.lending[lender] > c.placer.loans(c.nodes.byAddr[lender]) {
			c.t.Fatalf("%s is lending %d regions at once", lender, c.lending[lender])
		}
	}
}

func (c *crowd) answer(call Call) any {
	switch request := call.Request.(type) {
	case protocol.AskBacklog:
		return protocol.Backlog{Newest: hlc.At(c.now), Changes: 1}
	case protocol.SealJob:
		return protocol.Sealed{Delta: view.Delta{File: request.Prefix, After: request.After, Through: request.Through, Bytes: mergeBytes}}
	case *Settle:
		_ = request.Do(c.t.Context(), nil, nil)
	case *view.View:
		if call.Kind == protocol.KindPreload {
			c.lend(call, -1)
		}
		prepared := protocol.Prepared{SpareMemory: c.spareMemory}
		for _, r := range request.Regions {
			prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: r.ID, Live: r.Rows})
			if c.probes != nil && call.Kind == protocol.KindPrepare {
				prepared.Regions[len(prepared.Regions)-1].Probes = c.probes(r)
			}
		}
		return prepared
	}
	return nil
}

func newCrowd(t *testing.T) *crowd {
	now, random := time.Unix(1e9, 0), rand.New(rand.NewPCG(1, 2))
	v := &view.View{Collection: 1, Number: 1, Frontier: hlc.At(now)}
	v.Deltas = []view.Delta{{File: "deltas", Through: v.Frontier, Bytes: 2 << 30}}
	for i := range *crowdRegions {
		centre := make([]float32, 24)
		for d := range centre {
			centre[d] = float32(random.NormFloat64())
		}
		admit(v, []view.Region{{
			File: fmt.Sprint(i), Rows: 32_000 + random.IntN(32_000), Bytes: 32 << 20, Sketch: placement.Sketch(centre),
			Owners: []transport.Addr{transport.Addr(fmt.Sprint("query-", 1+i%15)), transport.Addr(fmt.Sprint("query-", 16+i/15%15))},
		}})
	}
	collection := &catalog.Collection{ID: 1, Schema: schema.Schema{Dim: 128}, Shards: []catalog.Shard{{Members: []transport.Addr{"stream"}}}}
	c := &crowd{t: t, pending: map[time.Time][]Call{}, lending: map[transport.Addr]int{}, counts: map[transport.Kind]int{}}
	c.Planner = New(now, Config{Collection: collection, View: v, Policy: DefaultPolicy, Rand: random, Log: slog.New(slog.DiscardHandler)})
	c.members = []meta.Member{{Addr: "index", Roles: []string{"index"}, Alive: true}}
	c.join(30, 4)
	return c
}

// Thirty nodes of four cores are joined by five hundred of one, and then by the rest.
// Every figure is a count, or a time on the fake clock, where a move takes a second.
func TestAThousandNodesJoin(t *testing.T) {
	c := newCrowd(t)
	for _, joining := range []int{500, 470} {
		c.join(joining, 1)
		clear(c.counts)
		before, began := c.view, c.now
		for c.now.Sub(began) < 2*downAfter || len(c.placer.wanted) > 0 {
			if c.tick(); c.now.Sub(began) > time.Duration(*crowdRegions)*20*time.Millisecond {
				t.Fatalf("%d regions have yet to move after %v", len(c.placer.wanted), c.now.Sub(began))
			}
			if age := c.now.Sub(c.view.Floor.Time()); age > 20*time.Second && c.view.Oldest > 0 || c.now.Sub(c.view.Frontier.Time()) > 5*time.Second {
				t.Fatalf("the floor or the frontier is held up, at view %d", c.view.Number)
			}
		}
		took, views, nodes, moved := c.now.Sub(began), int(c.view.Number-before.Number), len(c.nodes.all), 0
		for i, r := range c.view.Regions {
			moved += len(slices.DeleteFunc(slices.Clone(r.Owners), func(o transport.Addr) bool { return slices.Contains(before.Regions[i].Owners, o) }))
		}
		shares := view.Shares(c.view.Regions)
		most := len(slices.MaxFunc(slices.Collect(maps.Values(shares)), func(a, b []view.Region) int { return len(a) - len(b) }))
		fair := 2 * len(c.view.Regions) / (nodes + 90) // for each core
		t.Logf("%d nodes: %v, %d views, %d copies moved in %d calls, %d Prepares; at most %d regions on a node",
			nodes, took, views, moved, c.counts[protocol.KindPreload], c.counts[protocol.KindPrepare], most)
		switch {
		case len(shares) < nodes || most > 6*(fair+1) || len(shares["query-1"]) < 3*fair:
			t.Errorf("%d nodes have regions, a large one has %d and the fullest %d", len(shares), len(shares["query-1"]), most)
		case views > int(took/time.Second) || c.counts[protocol.KindPrepare] > (views+2+int(took/heatEvery))*nodes:
			t.Error("there were too many views or Prepares")
		case c.counts[protocol.KindPreload] > moved*11/10:
			t.Error("copies were moved more than once")
		}
	}
}
