package planner

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/placement"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/lab/workload"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var (
	largeRegions = flag.Int("large-regions", 86_000, "regions in BenchmarkLargeCluster")
	largeDeltas  = flag.Int("large-deltas", 100_000, "deltas in BenchmarkLargeCluster; 12 hours of the full write rate make 100000")
)

// The cluster of journal/performance/capacity-from-earlier-builds.md, at the full write rate.
const (
	largeQueryNodes, largeIndexNodes, largeShards = 600, 21, 16
	largeDim, largeRowBytes, largeRegionRows      = 768, 4*768 + 10, 46_500
	largeInsertsPerSecond                         = 60_000
	// largeTick is how often the planner is stepped, if anything has happened.
	largeTick = 10 * time.Millisecond
)

// largeCluster runs a planner on a fake clock, against nodes that hold no rows. It counts the real
// time that the coordinator's one goroutine would spend, and not the time that the stand-ins take.
type largeCluster struct {
	*Planner
	random  *rand.Rand
	members []meta.Member
	clock   time.Time
	wake    time.Time
	pending map[time.Time][]Call // by when they end

	busy, longest time.Duration
	steps         int
	counts        map[transport.Kind]int
	lastPublish   Publish
	lastPrepare   protocol.Prepare
	lastPrepared  protocol.Prepared
	lastSettle    *Settle
}

func largeFile(createdIn view.Number, n uint64) string {
	return view.BaseFile(view.FilePrefix(1, createdIn, n), 0)
}

// largeView returns a view whose regions are evenly spread between new and due for compaction.
func largeView(now time.Time, regionCount, deltas int) *view.View {
	random := rand.New(rand.NewPCG(1, 2))
	const sealEvery = 430 * time.Millisecond
	v := &view.View{Collection: 1, Number: 1, Stamp: 1, Oldest: 1, Frontier: hlc.At(now), Floor: hlc.At(now)}
	for i := deltas; i > 0; i-- {
		after := now.Add(-time.Duration(i) * sealEvery)
		v.Deltas = append(v.Deltas, view.Delta{
			File: view.FilePrefix(1, 0, random.Uint64()) + ".delta", After: hlc.At(after), Through: hlc.At(after.Add(sealEvery)),
			Earliest: hlc.At(after) + 1, Bytes: 80 << 20,
		})
	}
	source := workload.New(workload.Config{Seed: 1, Dim: 128})
	regions := make([]placement.Region, regionCount)
	for i := range regions {
		regions[i] = placement.Region{Rows: largeRegionRows, Sketch: placement.Sketch(source.Row(uint64(i))), Copies: copies}
	}
	var nodes []placement.Node
	for i := range largeQueryNodes {
		nodes = append(nodes, placement.Node{Addr: largeAddr(1, i), Cores: 4})
	}
	for i, owners := range placement.New(nodes, regions).Settle() {
		age := random.Float64()
		r := view.Region{
			File: largeFile(0, random.Uint64()), Base: v.Deltas[int((1-age)*float64(len(v.Deltas)-1))].After,
			Rows: largeRegionRows, Bytes: largeRegionRows * largeRowBytes, Sketch: regions[i].Sketch, Owners: owners,
		}
		added := int(age * addedLow * largeRegionRows)
		if i%200 == 0 { // enough are due to keep the index nodes busy
			added = addedHigh * largeRegionRows
		}
		r.Add(added, added*largeRowBytes)
		admit(v, []view.Region{r})
	}
	return v
}

func largeAddr(role, i int) transport.Addr {
	return transport.Addr(fmt.Sprintf("10.%d.%d.%d:19531", role, i/250, i%250))
}

func newLargeCluster(now time.Time, v *view.View) *largeCluster {
	c := &largeCluster{random: rand.New(rand.NewPCG(3, 4)), clock: now, pending: map[time.Time][]Call{}, counts: map[transport.Kind]int{}}
	collection := &catalog.Collection{ID: 1, Schema: schema.Schema{Dim: largeDim}}
	for i := range largeShards {
		collection.Shards = append(collection.Shards, catalog.Shard{Members: []transport.Addr{largeAddr(3, i)}})
	}
	for i := range largeQueryNodes {
		c.members = append(c.members, meta.Member{Addr: largeAddr(1, i), Roles: []string{meta.QueryRole}, Cores: 4, Alive: true})
	}
	for i := range largeIndexNodes {
		c.members = append(c.members, meta.Member{Addr: largeAddr(2, i), Roles: []string{meta.IndexRole}, Cores: 16, Alive: true})
	}
	c.Planner = New(now, Config{Collection: collection, View: v, Policy: DefaultPolicy, Rand: c.random, Log: slog.New(slog.DiscardHandler)})
	c.SetMembers(c.members)
	return c
}

// tick does what the coordinator's loop does for the events of one largeTick.
func (c *largeCluster) tick() {
	c.clock = c.clock.Add(largeTick)
	ended := c.pending[c.clock]
	delete(c.pending, c.clock)
	if len(ended) == 0 && c.clock.Before(c.wake) {
		return
	}
	replies := make([]any, len(ended))
	for i, call := range ended {
		replies[i] = c.answer(call)
	}
	start := time.Now()
	for i, call := range ended {
		c.Done(c.clock, call.ID, replies[i], nil)
	}
	actions := c.Step(c.clock)
	for _, call := range actions.Start {
		if call.Kind == protocol.KindPrepare {
			c.lastPrepare = protocol.Prepare{View: *call.Request.(*view.View).Recent(), Couriers: c.Couriers(call.To)}
		}
	}
	took := time.Since(start)
	c.busy, c.longest, c.steps, c.wake = c.busy+took, max(c.longest, took), c.steps+1, actions.Wake
	for _, call := range actions.Start {
		ends := c.clock.Add(c.duration(call))
		c.pending[ends] = append(c.pending[ends], call)
		c.counts[call.Kind]++
	}
}

func (c *largeCluster) duration(call Call) time.Duration {
	ticks := map[transport.Kind]int{
		protocol.KindPrepare: 10, protocol.KindSeal: 10, protocol.KindSealJob: 20,
		protocol.KindPreload: 100, protocol.KindMergeJob: 200, protocol.KindCheckpointJob: 200, protocol.KindCompactJob: 400,
	}[call.Kind]
	return largeTick * time.Duration(1+ticks+c.random.IntN(1+ticks))
}

func (c *largeCluster) answer(call Call) any {
	switch request := call.Request.(type) {
	case protocol.AskBacklog:
		const bytesPerSecond = largeInsertsPerSecond * largeRowBytes / largeShards
		bytes := int(c.clock.Sub(request.After.Time()).Seconds() * bytesPerSecond)
		b := protocol.Backlog{Leader: call.To, Newest: hlc.At(c.clock), Changes: bytes / largeRowBytes, Bytes: bytes}
		for step, marked := request.Budget/protocol.MarksPerBudget, 1; marked*step < bytes; marked++ {
			b.Marks = append(b.Marks, hlc.At(request.After.Time().Add(time.Duration(marked*step)*time.Second/bytesPerSecond)))
		}
		return b
	case protocol.SealJob:
		return c.seal(request)
	case protocol.CompactJob:
		input := request.View.Region(request.Input)
		rows := input.Rows + input.Added
		output := view.Region{Base: request.View.Frontier, Rows: rows / 2, Bytes: rows / 2 * largeRowBytes, Sketch: input.Sketch}
		result := protocol.Compacted{Regions: []view.Region{output, output}, Remnant: view.Region{ID: input.ID, Base: output.Base, Rows: rows % 2}}
		result.Regions[0].File, result.Regions[1].File = view.BaseFile(request.Prefix, 0), view.BaseFile(request.Prefix, 1)
		return result
	case protocol.MergeJob:
		first, last := request.Deltas[0], request.Deltas[len(request.Deltas)-1]
		return view.Delta{File: request.Prefix, After: first.After, Through: last.Through, Earliest: first.Earliest, Bytes: mergeBytes, Tier: first.Tier + 1}
	case protocol.CheckpointJob:
		return fakeCheckpoint(request, func(r *view.Region) protocol.RegionState {
			return protocol.RegionState{ID: r.ID, Live: r.Rows + r.Added, Digest: 1 << 31}
		})
	case *view.View:
		var prepared protocol.Prepared
		for _, r := range request.Regions {
			probes := uint64(c.clock.UnixMilli()) / 12 // 25,000 queries a second, of 600 cells each
			prepared.Regions = append(prepared.Regions, protocol.RegionState{ID: r.ID, Live: r.Rows + r.Added, Digest: 1 << 31, Probes: probes})
		}
		if call.Kind == protocol.KindPrepare {
			c.lastPrepared = prepared
		}
		return prepared
	case *Settle:
		c.lastSettle = request
		for _, r := range request.regions { // The real work is timed by itself.
			request.owners = append(request.owners, r.Owners)
		}
	case Publish:
		c.lastPublish = request
	}
	return nil
}

// seal spreads a seal's rows evenly over the regions.
func (c *largeCluster) seal(job protocol.SealJob) protocol.Sealed {
	rows, added := int(job.Through.Time().Sub(job.After.Time()).Seconds()*largeInsertsPerSecond), make([]int, len(job.Regions))
	for range rows {
		added[c.random.IntN(len(added))]++
	}
	sealed := protocol.Sealed{Delta: view.Delta{File: job.Prefix, After: job.After, Through: job.Through, Earliest: job.After + 1, Bytes: rows * largeRowBytes}}
	for i, n := range added {
		if n > 0 {
			section := protocol.Section{Region: job.Regions[i].ID, Rows: n, Bytes: n * largeRowBytes, Busiest: c.random.Uint32N(186), Crowd: 1}
			sealed.Sections = append(sealed.Sections, section)
		}
	}
	return sealed
}

func (c *largeCluster) run(d time.Duration) {
	for end := c.clock.Add(d); c.clock.Before(end); {
		c.tick()
	}
}

// A large cluster keeps its total heat and its layout from one step to the next.
func TestWhatALargeClusterCachesStaysTrue(t *testing.T) {
	now := time.Unix(1e9, 0)
	first := largeView(now, 4000, 100)
	c := newLargeCluster(now, first)
	for range 2*heatEvery/time.Second + 5 {
		c.run(time.Second)
		heat := 0.0
		for i, known := range c.stats.knownOfView() {
			r := &c.view.Regions[i]
			if known != c.stats.byFile[r.File] {
				t.Fatalf("region %d is aligned with what is known of %q", r.ID, known.file)
			}
			heat += c.stats.heatOrZero(r)
		}
		if math.Abs(heat-c.stats.heat) > 1e-3 {
			t.Fatalf("the regions' heat adds up to %v, but the total is %v", heat, c.stats.heat)
		}
	}
	if split := len(c.view.Regions) - len(first.Regions); c.stats.heat == 0 || split < 20 {
		t.Fatalf("the heat is %v, and only %d regions were split", c.stats.heat, split)
	}
	if age := c.clock.Sub(c.view.Frontier.Time()); age > 5*time.Second {
		t.Errorf("the frontier is %v old", age)
	}
}

func jsonBytes(b *testing.B, message any) float64 {
	data, err := json.Marshal(message)
	if err != nil {
		b.Fatal(err)
	}
	return float64(len(data))
}

// BenchmarkLargeCluster measures what planning and views cost at 4 billion rows of 768 dimensions
// on 600 query nodes. In Plan, an operation is one second of the fake clock.
//
//	go test -run '^$' -bench LargeCluster -benchtime 20x ./internal/role/coordinator/planner
func BenchmarkLargeCluster(b *testing.B) {
	now := time.Unix(1e9, 0)
	first := largeView(now, *largeRegions, *largeDeltas)
	c := newLargeCluster(now, first)
	c.run(2*heatEvery + downAfter)
	b.Run("Plan", func(b *testing.B) {
		c.busy, c.longest, c.steps = 0, 0, 0
		clear(c.counts)
		before := c.view.Number
		for b.Loop() {
			c.run(time.Second)
		}
		seconds := float64(b.N)
		b.ReportMetric(float64(c.busy)/seconds, "ns/op")
		b.ReportMetric(c.busy.Seconds()*1e3/float64(c.steps), "ms/step")
		b.ReportMetric(c.longest.Seconds()*1e3, "ms/longest")
		b.ReportMetric(float64(c.view.Number-before)/seconds, "views/s")
		b.ReportMetric(float64(c.counts[protocol.KindSealJob])/seconds, "deltas/s")
		b.ReportMetric(float64(c.counts[protocol.KindCompactJob])/seconds, "compactions/s")
		b.ReportMetric(c.clock.Sub(c.view.Frontier.Time()).Seconds(), "s-unsealed")
		b.ReportMetric(jsonBytes(b, c.lastPrepare), "B/prepare")
		b.ReportMetric(jsonBytes(b, c.lastPrepared), "B/prepared")
	})
	prev, next := c.lastPublish.Prev, c.lastPublish.Next
	// The same step, renumbered so that an empty ledger will take it.
	step := Publish{Prev: new(*prev), Next: new(*next)}
	step.Prev.Number, step.Prev.Oldest, step.Prev.Cutoff = 0, 0, 0
	step.Next.Number, step.Next.Oldest, step.Next.Cutoff = 1, 0, 0
	publish := func(b *testing.B) blob.Store {
		store := blob.NewMemory()
		if err := step.Do(b.Context(), store, view.NewLedger(store, 1)); err != nil {
			b.Fatal(err)
		}
		return store
	}
	b.Run("Publish", func(b *testing.B) {
		for b.Loop() {
			publish(b)
		}
		b.ReportMetric(float64(len(next.Since(prev))+len(next.Since(&view.View{}))), "B/stored")
	})
	b.Run("Follow", func(b *testing.B) { // as each gateway, index node and meta node does
		diff := next.Since(prev)
		for b.Loop() {
			v, err := diff.Apply(prev)
			if err != nil || v.Number != next.Number {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(len(diff)), "B/read")
	})
	b.Run("Abridge", func(b *testing.B) { // for each job
		var job any
		for b.Loop() {
			job = protocol.Abridge(protocol.CompactJob{View: next}, next)
		}
		b.ReportMetric(jsonBytes(b, job), "B/job")
	})
	share := protocol.Share{View: *next, Patch: view.NewPatch(prev, next)}
	share.View.Regions, share.View.Deltas = view.Shares(next.Regions)[largeAddr(1, 0)], nil
	b.Run("Shares", func(b *testing.B) { // as each meta node does
		for b.Loop() {
			view.Shares(next.Regions)
			view.NewPatch(prev, next)
		}
		b.ReportMetric(jsonBytes(b, share), "B/share")
		b.ReportMetric(jsonBytes(b, view.NewPatch(&view.View{}, next)), "B/first-share")
	})
	b.Run("ApplyShare", func(b *testing.B) { // as each query node does
		for b.Loop() {
			share.Patch.Apply(prev, share.View)
		}
	})
	b.Run("Settle", func(b *testing.B) {
		for b.Loop() {
			_ = c.lastSettle.Do(b.Context(), nil, nil)
		}
	})
	b.Run("Restart", func(b *testing.B) { // from reading the newest view to publishing another
		store := publish(b)
		var busy, waited time.Duration
		for b.Loop() {
			start := time.Now()
			v, err := view.Get(b.Context(), store, 1, 1)
			if err != nil {
				b.Fatal(err)
			}
			restarted := newLargeCluster(c.clock, v)
			busy += time.Since(start)
			for restarted.view == v {
				restarted.tick()
			}
			busy, waited = busy+restarted.busy, waited+restarted.clock.Sub(c.clock)
		}
		b.ReportMetric(float64(busy)/float64(b.N), "ns/op")
		b.ReportMetric(waited.Seconds()/float64(b.N), "s-waiting")
	})
}
