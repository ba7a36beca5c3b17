package replicaclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Collection is one collection's replicas. It takes the place of a shardclient.Follower
// and of a readreplica.Replica, which document its methods. It is safe for concurrent use.
type Collection struct {
	// Limit is for the caller to pass its searches through.
	Limit admission.ReplicaLimit

	client    *Client
	id        catalog.ID
	keyType   schema.Type
	windows   windows
	deletes   deleteRecord
	snapshots snapshotQueue
	user      User               // nil after Visit
	stopPolls context.CancelFunc // set only by Visit

	mu          sync.Mutex // guards the fields below, and those of the replicas
	replicas    []*replica
	epoch       catalog.Epoch
	nextSamples map[*fanout.Peer]uint64 // see replicarpc.Samples
	wasReady    bool
	closed      bool
	changed     chan struct{} // closed when waiting calls should look again, or nil
}

// User is the gateway's side of a collection's polls.
type User interface {
	// ViewsInUse returns the stamps of the views that the replicas must keep.
	ViewsInUse() []uint64
	// ExportSamples returns the gateway's new samples of recall, and ImportSamples takes every gateway's.
	ExportSamples() [][]byte
	ImportSamples([][]byte)
}

// replica is what the gateway last heard of one.
type replica struct {
	node      *node
	remote    shardclient.Remote
	views     []readreplica.ViewID
	announced fitness // what it was when the waiting calls were last woken
}

// fitness orders replicas. A call goes to one of the fittest.
type fitness int

const (
	silent    fitness = iota
	answering         // its node answers polls
	ready             // it also has its leases, which is all that a read asks
	connected         // it also hears from every shard's leader, as a write needs
)

func (r *replica) fitness() fitness {
	switch {
	case r.node.silent.Load():
		return silent
	case !r.remote.Ready:
		return answering
	case !r.remote.Connected:
		return ready
	}
	return connected
}

// Start begins to poll for the collection's replicas.
func (c *Collection) Start(user User) {
	c.client.mu.Lock()
	defer c.client.mu.Unlock()
	c.user, c.client.collections[c.id] = user, c
	c.client.hurry.Raise()
}

// Open returns a Collection that knows of no replica until it is started.
func (c *Client) Open(def *catalog.Collection) *Collection {
	return &Collection{client: c, id: def.ID, keyType: def.Schema.Key.Type, windows: newWindows(), nextSamples: map[*fanout.Peer]uint64{},
		deletes: deleteRecord{shards: make([]protocol.Mirror, len(def.Shards))}}
}

// Visit is Open and Start for a few calls by a gateway that has a replica of its own, and so polls nobody as a
// rule. It returns once each of some nodes has answered a poll or fallen silent.
func (c *Client) Visit(ctx context.Context, def *catalog.Collection, nodes []transport.Addr) *Collection {
	collection := c.Open(def)
	ctx, collection.stopPolls = context.WithCancel(ctx)
	polled := make(chan struct{}, len(nodes))
	for _, peer := range c.health.Resolve(nodes) {
		go func() {
			n, only := &node{Peer: peer}, []*Collection{collection}
			c.poll(ctx, n, only)
			polled <- struct{}{}
			for wait.Sleep(ctx, pollEvery) == nil {
				c.poll(ctx, n, only)
			}
		}()
	}
	late := time.After(silentAfter)
	for left := len(nodes); left > 0 && (late != nil || !collection.Ready()); {
		select {
		case <-polled:
			left--
		case <-late:
			late = nil
		}
	}
	return collection
}

// Close ends the polls, and fails the calls that are waiting for a replica.
func (c *Collection) Close() {
	if c.stopPolls != nil {
		c.stopPolls()
	}
	c.client.mu.Lock()
	if c.client.collections[c.id] == c {
		delete(c.client.collections, c.id)
	}
	c.client.mu.Unlock()
	defer c.wakeCalls()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
}

// use returns what to tell a node in a poll. Each sample goes to one node, from which every gateway then gets it.
func (c *Collection) use(n *node) replicarpc.Use {
	use := replicarpc.Use{Collection: c.id}
	if c.user == nil {
		return use
	}
	use.Stamps, use.Samples.Samples = c.user.ViewsInUse(), c.user.ExportSamples()
	c.mu.Lock()
	defer c.mu.Unlock()
	use.Samples.Next = c.nextSamples[n.Peer]
	return use
}

// hear takes what a node says of its replica, which is nil if it has none.
func (c *Collection) hear(n *node, asked time.Duration, said *replicarpc.Replica) {
	if said != nil && c.user != nil {
		c.user.ImportSamples(said.Samples.Samples)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if said != nil {
		c.epoch = max(c.epoch, said.Status.Epoch)
	}
	onNode := func(r *replica) bool { return r.node == n }
	if said == nil || len(said.Views) == 0 {
		if slices.ContainsFunc(c.replicas, onNode) {
			c.replicas = slices.DeleteFunc(c.replicas, onNode)
			c.announce()
		}
		return
	}
	if !slices.ContainsFunc(c.replicas, onNode) {
		c.replicas = append(c.replicas, &replica{node: n})
	}
	r := c.replicas[slices.IndexFunc(c.replicas, onNode)]
	r.remote.Hear(asked, c.client.now(), said.Status)
	// Thousands of calls may be waiting for busy replicas, and polls are most frequent just then.
	if r.fitness() != r.announced || !slices.Equal(r.views, said.Views) {
		c.announce()
	}
	r.views, c.nextSamples[n.Peer] = said.Views, said.Samples.Next
	c.wasReady = c.wasReady || said.Status.Ready
	c.deletes.trim(said.Views[len(said.Views)-1].Frontier)
}

func (c *Collection) wakeCalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announce()
}

// announce wakes the waiting calls. The caller holds mu.
func (c *Collection) announce() {
	for _, r := range c.replicas {
		r.announced = r.fitness()
	}
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

// nextChange returns a channel that is closed when any replica next changes.
func (c *Collection) nextChange() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.changed == nil {
		c.changed = make(chan struct{})
	}
	return c.changed
}

// need says which replicas can take a call.
type need struct {
	enough fitness             // any more is no advantage
	suits  func(*replica) bool // or nil; it is called under Collection.mu
	view   *readreplica.ViewID // one that the replica must hold, or nil
	issuer shardclient.Issuer  // unless zero, the replica that a hedged call asks first
}

// fittest returns the fittest of the replicas that suit a need.
func (c *Collection) fittest(n need) ([]*replica, fitness) {
	return c.fittestIn(make([]*replica, 0, usualReplicas), n)
}

// fittestIn is apart so that fittest is inlined, and its callers can keep the list on their stacks.
func (c *Collection) fittestIn(replicas []*replica, n need) (_ []*replica, best fitness) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replicas {
		f := min(r.fitness(), n.enough)
		if f < best || n.suits != nil && !n.suits(r) || n.view != nil && !slices.Contains(r.views, *n.view) {
			continue
		}
		if f > best {
			replicas, best = replicas[:0], f
		}
		replicas = append(replicas, r)
	}
	return replicas, best
}

// Holds reports whether any of the replicas that reads now go to holds a view, and whether all of them do.
func (c *Collection) Holds(view readreplica.ViewID) (some, all bool) {
	replicas, _ := c.fittest(need{enough: ready})
	c.mu.Lock()
	defer c.mu.Unlock()
	holders := 0
	for _, r := range replicas {
		if slices.Contains(r.views, view) {
			holders++
		}
	}
	return holders > 0, holders > 0 && holders == len(replicas)
}

// Ready reports whether some replica could answer a bounded query without a barrier.
func (c *Collection) Ready() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.replicas, func(r *replica) bool { return r.fitness() >= ready })
}

// Stale reports whether some replica has been ready, and none is now.
func (c *Collection) Stale() bool {
	isReady := c.Ready()
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wasReady && !isReady
}

// Epoch returns the highest epoch that any replica has reported.
func (c *Collection) Epoch() catalog.Epoch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.epoch
}

// Clock returns the latest time that any shard's clock is known to have read.
func (c *Collection) Clock() (latest hlc.Timestamp) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replicas {
		for _, clock := range r.remote.Clocks {
			latest = max(latest, clock)
		}
	}
	return latest
}

// errEnded returns why the collection takes no more calls, or nil.
func (c *Collection) errEnded() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.epoch == catalog.DropEpoch:
		return shardclient.ErrDropped
	case c.closed:
		return shardclient.ErrClosed
	}
	return nil
}
