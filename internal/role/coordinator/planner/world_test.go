package planner

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/net/zone"
	"github.com/parcelbright/tidewater/internal/role/indexer"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const testDim = 4

// world runs planners on a fake clock, against real files and real index jobs.
// Its stream and query nodes are stand-ins. It checks every view that is
// published against a map, and every deletion against the views in service.
type world struct {
	t          *testing.T
	now        time.Time
	rand       *rand.Rand
	store      *blob.Memory
	worker     *indexer.Worker
	collection *catalog.Collection
	policy     Policy

	nodes     []*node
	zones     zone.Map
	planners  []*running // the first is the elected one
	flights   []*flight
	calls     []Call               // all that were started
	compacted []protocol.Compacted // the results of compaction jobs
	// slow returns extra time for a call to take.
	slow func(Call) time.Duration
	// fails, unless nil, reports whether a call to a node is to fail.
	fails func(Call) bool
	// storeFails, unless nil, reports whether some store work is to fail, and whether it is done nevertheless.
	storeFails func(StoreWork) (fails, done bool)
	// probes returns how many of a region's cells each owner has scanned so far.
	probes func(view.Region) uint64

	crowded           bool // the shards say that their logs are filling
	noRoomForSegments bool

	clock     hlc.Timestamp
	logs      [][]*growing.Change
	published []*view.View // by number
}

type running struct {
	*Planner
	wake   time.Time
	paused bool
}

// flight is a call in progress.
type flight struct {
	Call
	from           *running
	ends, deadline time.Time
	orphan         bool // cancelled, though its node does not know
}

func newWorld(t *testing.T, seed uint64, names ...string) *world {
	w := &world{
		t: t, now: time.Unix(1e9, 0), rand: rand.New(rand.NewPCG(seed, 0)), policy: Policy{SealRows: 100, SealAge: time.Second},
		logs: make([][]*growing.Change, 2), published: []*view.View{{Collection: 1}},
		slow: func(Call) time.Duration { return 0 }, probes: func(view.Region) uint64 { return 0 },
	}
	w.store = blob.NewMemory()
	w.worker = indexer.NewWorker(w.store)
	members := []transport.Addr{"stream-1", "stream-2", "stream-3"}
	w.collection = &catalog.Collection{ID: 1, Name: "c", Schema: schema.Schema{Dim: testDim}, Shards: []catalog.Shard{{Members: members}, {Members: members}}}
	if names == nil {
		names = []string{"index-1", "index-2", "query-1", "query-2", "query-3"}
	}
	for _, name := range append(names, "stream-1", "stream-2", "stream-3") {
		w.join(name)
	}
	w.elect()
	return w
}

// elect starts a new planner from the store. The old ones run on until deposed.
func (w *world) elect() {
	p := New(w.now, Config{
		Collection: w.collection, View: w.view(), Policy: w.policy,
		Rand: rand.New(rand.NewPCG(w.rand.Uint64(), 0)), Log: slog.New(slog.DiscardHandler),
	})
	w.planners = slices.Insert(w.planners, 0, &running{Planner: p})
	w.announce()
}

func (w *world) planner() *running { return w.planners[0] }

func (w *world) view() *view.View { return w.published[len(w.published)-1] }

func (w *world) announce() {
	var members []meta.Member
	for _, n := range w.nodes {
		role, _, _ := strings.Cut(string(n.addr), "-")
		members = append(members, meta.Member{Addr: n.addr, Roles: []string{role}, Zone: w.zones[n.addr], Alive: !n.unlisted, Incarnation: n.incarnation})
	}
	for _, p := range w.planners {
		p.SetMembers(members)
		p.wake = w.now
	}
}

// run lets time pass.
func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.step(end); {
	}
}

// until runs until done, which must take no longer than limit on the fake clock.
func (w *world) until(what string, limit time.Duration, done func() bool) {
	w.t.Helper()
	for end := w.now.Add(limit); !done(); {
		if !w.step(end) {
			w.t.Fatalf("after %v, still waiting until %s\n%+v", limit, what, w.view())
		}
	}
}

func (w *world) untilSealed(limit time.Duration) {
	w.t.Helper()
	written := w.clock
	w.until("all writes are sealed", limit, func() bool { return w.view().Frontier >= written })
}

// step handles the next event, or moves the clock to end and returns false.
func (w *world) step(end time.Time) bool {
	next, act := end, func() {}
	for _, p := range w.planners {
		if !p.paused && p.wake.Before(next) {
			next, act = p.wake, func() { w.think(p) }
		}
	}
	for _, f := range w.flights {
		at := f.ends
		if n := w.node(f.To); n != nil && n.paused || f.deadline.Before(at) {
			at = f.deadline
		}
		if !f.from.paused && at.Before(next) {
			next, act = at, func() { w.finish(f, at == f.deadline) }
		}
	}
	if next.After(w.now) {
		w.now = next
	}
	act()
	return next != end
}

func (w *world) think(p *running) {
	actions := p.Step(w.now)
	if p.wake = actions.Wake; !p.wake.After(w.now) {
		w.t.Fatal("the planner asked to be woken at once, which would spin")
	}
	for _, c := range actions.Start {
		took := time.Duration(1+w.rand.IntN(20))*time.Millisecond + w.slow(c)
		w.calls, w.flights = append(w.calls, c), append(w.flights, &flight{Call: c, from: p, ends: w.now.Add(took), deadline: w.now.Add(c.Timeout)})
	}
	for _, f := range w.flights {
		f.orphan = f.orphan || f.from == p && slices.Contains(actions.Cancel, f.ID)
	}
	if p.Deposed() && p == w.planner() {
		w.elect()
	}
}

func (w *world) finish(f *flight, late bool) {
	w.flights = slices.DeleteFunc(w.flights, func(other *flight) bool { return other == f })
	var reply any
	err := context.DeadlineExceeded
	if work, ok := f.Request.(StoreWork); ok {
		fails, done := false, true
		if w.storeFails != nil {
			fails, done = w.storeFails(work)
		}
		if done {
			err = w.doStoreWork(work)
		}
		if fails {
			err = failure.Unavailable
		}
	} else if n := w.node(f.To); n.dead || w.fails != nil && w.fails(f.Call) {
		err = failure.Unavailable
	} else if !late {
		reply, err = w.serve(n, f.Call)
	}
	if !f.orphan {
		f.from.Done(w.now, f.ID, reply, err)
		w.think(f.from)
	}
}

func (w *world) doStoreWork(work StoreWork) error {
	err := work.Do(w.t.Context(), w.store, view.NewLedger(w.store, 1))
	if publish, ok := work.(Publish); ok && err == nil && publish.Next.Number > w.view().Number {
		w.published = append(w.published, publish.Next)
		w.checkRows(publish.Next)
		if p := w.planner(); !p.paused {
			p.Notice(publish.Next)
			p.wake = w.now
		}
	}
	if _, ok := work.(Publish); !ok {
		files := w.files()
		for _, v := range w.published[w.view().Oldest:] {
			for file := range v.Files() {
				if !slices.Contains(files, file) {
					w.t.Fatalf("%s was deleted, but view %d is still in service", file, v.Number)
				}
			}
		}
	}
	return err
}

func (w *world) checkRows(v *view.View) {
	holdings, err := w.replay(v, v.Regions)
	if err != nil {
		w.t.Fatalf("view %d cannot be loaded: %v", v.Number, err)
	}
	want := w.liveAt(v.Frontier)
	for _, h := range holdings {
		for i, key := range h.Keys {
			if !slices.Equal(want[key], h.Row(i).Vector) {
				w.t.Fatalf("view %d holds key %v twice, or dead, or stale", v.Number, key)
			}
			delete(want, key)
		}
	}
	if len(want) > 0 {
		w.t.Fatalf("view %d has lost %d rows", v.Number, len(want))
	}
}

func (w *world) files() (names []string) {
	objects, _ := w.store.List(w.t.Context(), view.FileFolder(1))
	for _, object := range objects {
		names = append(names, object.Name)
	}
	return names
}

// untilTidy waits for the store to hold the newest view's files and no others.
func (w *world) untilTidy(limit time.Duration) {
	w.t.Helper()
	w.until("only the newest view's files are left", limit, func() bool {
		return slices.Equal(w.files(), slices.Sorted(maps.Keys(w.view().Files())))
	})
}

// started returns the calls of one kind so far.
func (w *world) started(kind transport.Kind) []Call {
	return slices.DeleteFunc(slices.Clone(w.calls), func(c Call) bool { return c.Kind != kind })
}

// delay makes calls of one kind slow: those to one node, or to all if it is "".
func (w *world) delay(kind transport.Kind, to transport.Addr, d time.Duration) {
	w.slow = func(c Call) time.Duration {
		if c.Kind == kind && c.To == cmp.Or(to, c.To) {
			return d
		}
		return 0
	}
}

func (w *world) expect(ok bool, format string, args ...any) {
	w.t.Helper()
	if !ok {
		w.t.Fatalf("%s\n%+v", fmt.Sprintf(format, args...), w.view())
	}
}
