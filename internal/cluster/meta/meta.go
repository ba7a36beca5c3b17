// Package meta tells nodes who is alive, who coordinates, and when something
// new has been published. It keeps this in etcd: a Server embedded in each node
// with the meta role, or a cluster run by somebody else.
//
// Invariant: etcd holds only what its clients can write again, so losing it
// costs time and never data. Nothing here is a fence. Two nodes may briefly
// both believe that they coordinate, and the object store decides between them.
package meta

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// leaseTTL is how long a silent node still counts as alive. It leaves time
	// to notice a stuck etcd member and renew through another.
	leaseTTL = 4 * time.Second
	// heartbeat is the time between renewals, and the limit on each request.
	heartbeat = time.Second
	// quorumPoll is how often HasQuorum looks for its answer.
	quorumPoll = 10 * time.Millisecond
)

// The roles that a node can have.
const (
	MetaRole    = "meta"
	StreamRole  = "stream"
	QueryRole   = "query"
	IndexRole   = "index"
	GatewayRole = "gateway"
	TextRole    = "text" // optional, and never beside QueryRole
)

// The values of Member.ReadReplica.
const (
	AutoReplica   = "auto"   // local while the cluster has few gateways
	LocalReplica  = "local"  // in the gateway's own process
	RemoteReplica = "remote" // on stream nodes
)

// Member is a node of the cluster.
type Member struct {
	Name        string         `json:"name"`
	Addr        transport.Addr `json:"addr"`
	Roles       []string       `json:"roles"`
	Zone        string         `json:"zone,omitempty"`
	Cores       int            `json:"cores"`
	StatusURL   string         `json:"status_url"`
	Incarnation uint64         `json:"incarnation"` // differs at each start; Join sets it
	// OldestVersion and NewestVersion are set by Join. See Supports.
	OldestVersion compat.Version `json:"oldest_version,omitempty"`
	NewestVersion compat.Version `json:"newest_version,omitempty"`
	Alive         bool           `json:"alive"`
	// Retiring says that the node was started without the stream role, and has kept it only because its folder
	// holds logs. They may have the only copy of a write, and only a running replica erases deleted rows from them.
	// Its replicas move to other nodes, as a drained node's do.
	Retiring bool `json:"retiring,omitempty"`
	// ReadReplica says where a gateway's read replica is to run. Empty means AutoReplica.
	ReadReplica string `json:"read_replica,omitempty"`
}

// IsRetiring reports whether the member at addr is giving up the stream role.
func IsRetiring(members []Member, addr transport.Addr) bool {
	return slices.ContainsFunc(members, func(m Member) bool { return m.Retiring && m.Addr == addr })
}

// Supports returns the cluster versions that the member's program supports.
func (m Member) Supports() compat.Range {
	return compat.Range{Oldest: max(m.OldestVersion, compat.Unversioned), Newest: max(m.NewestVersion, compat.Unversioned)}
}

// Has reports whether the member has a role.
func (m Member) Has(role string) bool { return slices.Contains(m.Roles, role) }

// Serves reports whether the member has a role, and is alive.
func (m Member) Serves(role string) bool { return m.Alive && m.Has(role) }

// InCrowd reports whether the member is a query node and nothing else. There may be a
// thousand of those, so they do not follow one another.
func (m Member) InCrowd() bool { return len(m.Roles) == 1 && m.Has(QueryRole) }

// Client is one node's registration, and its copy of what etcd holds. Only Campaign,
// HasQuorum and Close block. While etcd is away the copy stays as it was.
type Client struct {
	self Member
	log  *slog.Logger
	wake wait.Signal // tells the session that there is something to write
	stop func()

	mu          sync.Mutex // guards the rest
	ready       bool
	members     map[string]Member
	sorted      []Member // members by name; nil when out of date
	coordinator Member
	changed     broadcast // of the four fields above
	notices     map[string]uint64
	announced   map[string]uint64    // the notices that this node gave
	retiring    []string             // topics to delete from etcd
	deadSince   map[string]time.Time // when this node first knew each dead member to be dead
	forgetting  []Member             // dead members to delete from etcd
	noticed     broadcast
	campaigning bool
	leaseEnd    time.Time // the earliest that etcd could expire this node
	// HasQuorum counts its questions, and the session answers them.
	quorumAsked, quorumShown uint64
}

// Join registers self with the etcd at endpoints (host:port), and keeps it
// registered until ctx ends or Close is called. It returns at once.
func Join(ctx context.Context, endpoints []string, secure *tls.Config, self Member, log *slog.Logger) *Client {
	self.Incarnation, self.Alive = rand.Uint64N(1<<53), true // exact in any JSON reader
	self.OldestVersion, self.NewestVersion = compat.Oldest, compat.Newest
	c := &Client{
		self: self, log: log, wake: wait.NewSignal(),
		members: map[string]Member{}, notices: map[string]uint64{}, announced: map[string]uint64{}, deadSince: map[string]time.Time{},
	}
	c.stop = background(ctx, (&session{Client: c, endpoints: endpoints, secure: secure}).run)
	return c
}

// Close leaves the cluster: if etcd can be reached, the node is dead to the
// others at once.
func (c *Client) Close() { c.stop() }

// Ready reports whether this node has ever registered and read the members.
func (c *Client) Ready() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ready
}

// Self returns this node.
func (c *Client) Self() Member { return c.self }

// Connected reports whether this node's lease in etcd is in force. If it is not, Members may be out of date by any amount.
func (c *Client) Connected() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ready && time.Now().Before(c.leaseEnd)
}

// HasQuorum reports whether a majority of etcd's members answers a read that begins after the call. It waits for
// at most a lease. Connected cannot tell: a lease outlives the majority, and a leader that has lost its majority
// even renews leases until it notices.
func (c *Client) HasQuorum(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaseTTL)
	defer cancel()
	c.mu.Lock()
	c.quorumAsked++
	question := c.quorumAsked
	c.mu.Unlock()
	c.wake.Raise()
	for c.Connected() && wait.Sleep(ctx, quorumPoll) == nil {
		c.mu.Lock()
		shown := c.quorumShown >= question
		c.mu.Unlock()
		if shown {
			return true
		}
	}
	return false
}

// Members returns the nodes, dead ones too, sorted by name. A node that died
// before etcd was last rebuilt may be missing, and a node InCrowd knows of no
// other that is. The slice must not be modified.
func (c *Client) Members() []Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sorted == nil {
		c.sorted = slices.SortedFunc(maps.Values(c.members), func(a, b Member) int {
			return strings.Compare(a.Name, b.Name)
		})
	}
	return c.sorted
}

// Coordinator returns the elected node's address, or "" if there is none.
func (c *Client) Coordinator() transport.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.coordinator.Addr
}

// Changed returns a channel that is closed when Ready, Members or Coordinator
// may have changed. Take it before reading them, and again after each change.
func (c *Client) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed.next()
}

// Announce tells every node that topic has reached number. Numbers only rise,
// and a reader may skip some. A notice is a hint: it may be late, or lost.
func (c *Client) Announce(topic string, number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.announced[topic] = max(c.announced[topic], number)
	c.notice(topic, number)
	c.wake.Raise()
}

// Retire deletes the notices of the topics that are over, from etcd and from every node's copy. One can
// come back, if the node that announced it was away, so the caller should repeat the call now and then.
func (c *Client) Retire(isOver func(topic string) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retiring = slices.DeleteFunc(slices.Collect(maps.Keys(c.notices)), func(topic string) bool { return !isOver(topic) })
	c.wake.Raise()
}

// Notices returns the highest number announced for each topic, and a channel
// that is closed when one of them next rises.
func (c *Client) Notices() (map[string]uint64, <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.notices), c.noticed.next()
}

func (c *Client) notice(topic string, number uint64) {
	if number > c.notices[topic] {
		c.notices[topic] = number
		c.noticed.raise()
	}
}

// broadcast wakes any number of waiters. Its owner's mutex guards it.
type broadcast struct{ ch chan struct{} }

func (s *broadcast) next() <-chan struct{} {
	if s.ch == nil {
		s.ch = make(chan struct{})
	}
	return s.ch
}

func (s *broadcast) raise() {
	if s.ch != nil {
		close(s.ch)
		s.ch = nil
	}
}

// background starts run, and returns a function that ends it and waits.
func background(ctx context.Context, run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}
