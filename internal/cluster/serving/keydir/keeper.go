package keydir

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/panics"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// A directory is made once it has been asked for once for every rowsPerAsk rows.
	// By then, asking everybody has cost about what making it will.
	rowsPerAsk = 1 << 20
	// keepFor is how long a directory outlasts the last question.
	keepFor = 10 * time.Minute
	// tendEvery is how soon a change of gateways is acted on, while anything is kept.
	tendEvery = time.Second
	// maxLocates bounds the calls in hand, none of which waits for anything.
	maxLocates = 4096
)

var errCannotTell = failure.NotServed.Errorf("this gateway has no directory of those keys for that view")

// Keeper is one gateway's part of every collection's directory.
type Keeper struct {
	node   cluster.Node
	roster atomic.Pointer[roster]
	wake   wait.Signal

	mu   sync.Mutex // guards kept, and what it points to
	kept map[catalog.ID]*kept
}

// roster is the holders, for as long as the members stay the same.
type roster struct {
	*Holders
	stale <-chan struct{}
}

// kept is what a collection that has lately been read by key has here.
type kept struct {
	asks    int
	lastAsk time.Time
	// followers is replaced, never modified. It has two while a directory of a new
	// shape is being made, and the old one still answers.
	followers []*follower
}

// NewKeeper returns a keeper that refuses every question until it runs.
func NewKeeper(node cluster.Node) *Keeper {
	k := &Keeper{node: node, wake: wait.NewSignal(), kept: map[catalog.ID]*kept{}}
	protocol.LocateMethod.Serve(node.Net, maxLocates, k.serve)
	node.State.Subscribe(func(context.Context) { k.each(func(f *follower) { f.wake.Raise() }) })
	promauto.With(node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidewater_directory_bytes", Help: "Memory held by this gateway's part of the directories of keys.",
	}, func() (bytes float64) {
		k.each(func(f *follower) { bytes += float64(f.bytes()) })
		return bytes
	})
	return k
}

func (k *Keeper) each(visit func(*follower)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, c := range k.kept {
		for _, f := range c.followers {
			visit(f)
		}
	}
}

// Holders returns whom to ask about each partition.
func (k *Keeper) Holders() *Holders {
	if r := k.roster.Load(); r != nil {
		select {
		case <-r.stale:
		default:
			return r.Holders
		}
	}
	stale := k.node.Meta.Changed()
	r := &roster{assign(k.node.ReadReplicas().All()), stale}
	k.roster.Store(r)
	return r.Holders
}

// Locate answers m from this gateway's own directory, and notes that one is wanted.
func (k *Keeper) Locate(m *protocol.Locate) (protocol.Located, error) {
	for _, f := range k.want(m.Collection) {
		if regions, ok := f.find(m.Stamp, m.Hashes); ok {
			return protocol.Located{Regions: regions}, nil
		}
	}
	return protocol.Located{}, errCannotTell
}

func (k *Keeper) serve(_ context.Context, m protocol.Locate) (protocol.Located, error) {
	return k.Locate(&m)
}

func (k *Keeper) want(id catalog.ID) []*follower {
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.kept[id]
	if c == nil {
		c = &kept{}
		k.kept[id] = c
		k.wake.Raise()
	}
	c.asks, c.lastAsk = c.asks+1, time.Now()
	return c.followers
}

// Run makes and drops directories until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer panics.WaitOrExit(&running)
	start := func(id catalog.ID, s shape) *follower {
		ctx, stop := context.WithCancel(ctx)
		f := &follower{newDirectory(s), wait.NewSignal(), stop}
		running.Go(func() {
			newest := func() *view.View { return k.node.State.View(id) }
			if k.node.Panics.Catch(k.node.State.Catalog().NameOf(id), "the directory of keys", func() { f.run(ctx, k.node.Net, newest) }) != nil {
				k.discard(id)
			}
		})
		return f
	}
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-k.wake:
		case <-again:
		case <-ctx.Done():
			return
		}
		if again = nil; k.tend(start) {
			again = time.After(tendEvery)
		}
	}
}

// discard forgets a collection's directory. Reads ask every region until they have earned a new one.
func (k *Keeper) discard(id catalog.ID) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if c := k.kept[id]; c != nil {
		c.keep()
		delete(k.kept, id)
	}
}

// tend gives each collection the directory that it should have, and reports whether
// any is still wanted.
func (k *Keeper) tend(start func(catalog.ID, shape) *follower) bool {
	held := k.Holders().heldBy(k.node.Net.Self())
	k.mu.Lock()
	defer k.mu.Unlock()
	for id, c := range k.kept {
		v := k.node.State.View(id)
		if v == nil || time.Since(c.lastAsk) > keepFor {
			c.keep()
			delete(k.kept, id)
		} else if rows := rowsIn(v); c.asks > rows/rowsPerAsk {
			c.reshape(shapeFor(held, rows), func(s shape) *follower { return start(id, s) })
		}
	}
	return len(k.kept) > 0
}

func rowsIn(v *view.View) (rows int) {
	for i := range v.Regions {
		rows += v.Regions[i].Rows + v.Regions[i].Added
	}
	return rows
}

// reshape works toward a single directory that suits the ideal.
func (c *kept) reshape(ideal shape, start func(shape) *follower) {
	var next *follower
	if i := slices.IndexFunc(c.followers, func(f *follower) bool { return f.table.suits(ideal) }); i >= 0 {
		next = c.followers[i]
	} else {
		next = start(ideal)
	}
	if old := slices.IndexFunc(c.followers, (*follower).warm); old >= 0 && c.followers[old] != next && !next.warm() {
		c.keep(c.followers[old], next)
	} else {
		c.keep(next)
	}
}

// keep stops all followers but these.
func (c *kept) keep(followers ...*follower) {
	for _, f := range c.followers {
		if !slices.Contains(followers, f) {
			f.stop()
		}
	}
	c.followers = followers
}
