package sim

import (
	"container/heap"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// collectionID is the only collection's.
const collectionID catalog.ID = 1

// Every run has vectors of dim elements, and logs with so many replicas.
const dim, replicas = 4, 3

// epoch is the true wall clock when a run begins.
var epoch = time.Unix(1_800_000_000, 0)

// shape is what a seed decides before the run begins.
type shape struct {
	gentle                    bool // one fault at a time
	zoned                     bool
	offers, feed, versions    bool // see variant
	shards, streams, gateways int
	keys                      int
	callEvery                 time.Duration
	latency, sync             time.Duration // the most that a healthy hop or write takes
	maxBacklog                int
	chunkBytes, busyBytes     int // see shard.Config
	windowBytes               int // likewise
	steadyCalls               int // likewise
	policy                    planner.Policy
}

// world is a cluster, its surroundings and the true time.
type world struct {
	shape  shape
	rand   *rand.Rand
	now    time.Duration
	events eventQueue
	serial uint64
	// pingRand is apart from rand, so that how often nodes ping changes nothing else in a run.
	pingRand *rand.Rand
	// fanOutRand is likewise for the reads that are repeated through the fan-out.
	fanOutRand *rand.Rand

	network
	processes    []*process
	streams      []*streamNode
	gateways     []*gatewayNode
	stateless    []*statelessNode
	doors        []door // the gateways of both kinds
	coordinators []*coordinatorNode
	zones        zone.Map // or nil

	store    *store
	catalog  *catalog.Catalog // the newest published, as is view
	view     *view.View
	serving  []*view.View // from view.Oldest on
	offers   []*offer
	recorded map[sealedInterval]bool
	model    *model
	damaged  *streamNode // has lost what it promised, and the shards have yet to make up for it

	trace  io.Writer
	digest *xxhash.Digest
	counts map[string]int
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, digest: xxhash.New(), counts: map[string]int{}}
	w.pingRand, w.fanOutRand = rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	w.recorded = map[sealedInterval]bool{}
	w.mend()
	return w
}

func (w *world) drawShape(gentle bool) shape {
	const ms = time.Millisecond
	s := shape{
		gentle: gentle, shards: 1 + w.rand.IntN(3), streams: replicas + w.rand.IntN(2), gateways: 2 + w.rand.IntN(2),
		keys: pick(w, 8, 40, 200), callEvery: pick(w, 10*ms, 30*ms, 30*ms, 300*ms),
		latency: pick(w, ms/5, 2*ms, 10*ms), sync: pick(w, ms/5, 2*ms, 20*ms), maxBacklog: 1 << 30,
		policy: planner.Policy{SealRows: pick(w, 20, 100), SealAge: pick(w, 200*ms, 2*time.Second)},
	}
	if !gentle && w.chance(0.2) {
		s.maxBacklog = 4 << 10
	}
	return s
}

// build makes the cluster and starts it.
func (w *world) build(s shape) {
	w.shape = s
	w.store, w.model, w.view = newStore(w), newModel(w), &view.View{Collection: collectionID}
	for i := range s.streams {
		w.streams = append(w.streams, newStreamNode(w, i+1))
	}
	c := &catalog.Collection{ID: collectionID, Name: "c", Schema: schema.Schema{Dim: dim}}
	if s.feed {
		c.Properties.ChangeRetentionSeconds = feedRetentionSeconds
	}
	for i := range s.shards {
		var members []transport.Addr
		for j := range replicas {
			members = append(members, w.streams[(i+j)%s.streams].addr)
		}
		c.Shards = append(c.Shards, catalog.Shard{Founders: members, Members: members})
	}
	w.catalog = &catalog.Catalog{Version: uint64(collectionID), Collections: []*catalog.Collection{c}}
	for i := range s.gateways {
		w.gateways = append(w.gateways, newGatewayNode(w, i+1))
		w.doors = append(w.doors, w.gateways[i])
	}
	w.buildSealedSide()
	if s.zoned {
		w.dealZones()
	}
	for _, p := range w.processes {
		p.start()
	}
}

func (w *world) collection() *catalog.Collection { return w.catalog.Get(collectionID) }

func (w *world) process(addr transport.Addr) *process {
	return w.processes[slices.IndexFunc(w.processes, func(p *process) bool { return p.addr == addr })]
}

func (w *world) fail(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

// note narrates an event.
func (w *world) note(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// logger returns a log for production code that joins the narration.
func (w *world) logger(node transport.Addr) *slog.Logger {
	if w.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	trueTime := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.Duration("at", w.now)
		}
		return a
	}
	return slog.New(slog.NewTextHandler(w.trace, &slog.HandlerOptions{ReplaceAttr: trueTime})).With("node", node)
}

func pick[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// upTo returns a positive time of at most limit.
func (w *world) upTo(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.rand.Int64N(int64(limit)))
}

func (w *world) newRand() *rand.Rand { return rand.New(rand.NewPCG(w.rand.Uint64(), w.rand.Uint64())) }

// after schedules do. Events of one moment run in the order in which they were scheduled.
func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, &event{w.now + max(d, 0), w.serial, do})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) runUntil(what string, limit time.Duration, done func() bool) {
	for end := w.now + limit; !done(); w.runFor(20 * time.Millisecond) {
		if w.now >= end {
			w.fail("no progress: still waiting after %v until %s\n%s", limit, what, w.describeReplicas())
		}
	}
}

type event struct {
	at     time.Duration
	serial uint64
	do     func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
