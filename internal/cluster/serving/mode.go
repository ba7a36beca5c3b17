package serving

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/replicaclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// mode says where a node's collections have their read replicas. It follows cluster.ReplicaLayout, and so may change while the node runs.
type mode int32

const (
	modeIdle   mode = iota // nowhere: it is a stream node that no gateway needs
	modeLocal              // in this process
	modeRemote             // on other nodes
)

const (
	// hostLinger is how long a stream node keeps its replicas after they were last wanted.
	hostLinger = 10 * time.Second
	// embedAfter is how long a cluster must have had few gateways before they start replicas of their own.
	// While etcd is being rebuilt, every cluster looks small.
	embedAfter = replicaclient.Linger / 2
	// membersWait is how long a starting gateway waits to learn whether the cluster is large, before it follows the logs.
	membersWait = 500 * time.Millisecond
	// drainTime is how long the calls on a replaced Collection have to end. It outlasts an ordinary write.
	drainTime = 7 * time.Second
)

// modeChooser keeps a node's mode. Only choose needs its calls not to overlap.
type modeChooser struct {
	gateway      bool
	current      atomic.Int32
	anyStateless atomic.Bool // see Host.HasStatelessGateways
	// hostUntil is the elapsed time until which other nodes' gateways may be using this node's replicas.
	hostUntil      atomic.Int64
	statelessUntil int64 // when the gateways that were last seen stateless will have replicas again
	smallSince     int64 // when a stateless gateway was first told to embed a replica, or 0
}

func (m *modeChooser) mode() mode { return mode(m.current.Load()) }

func (m *modeChooser) hosting(now int64) bool { return now < m.hostUntil.Load() }

func (m *modeChooser) noteWanted(now int64) { m.hostUntil.Store(now + int64(hostLinger)) }

// choose sets the mode of the node at self, and reports whether that changed it.
func (m *modeChooser) choose(layout cluster.ReplicaLayout, self transport.Addr, now int64) bool {
	if slices.Contains(layout.Hosts, self) {
		m.noteWanted(now)
	}
	embedded := slices.Contains(layout.Embedded, self)
	if embedded && m.mode() == modeRemote {
		m.smallSince = cmp.Or(m.smallSince, now)
		embedded = now-m.smallSince >= int64(embedAfter)
	} else {
		m.smallSince = 0
	}
	next := modeIdle
	if embedded || m.hosting(now) {
		next = modeLocal
	} else if m.gateway {
		next = modeRemote
	}
	if len(layout.Hosts) > 0 || next == modeRemote {
		m.statelessUntil = now + int64(embedAfter+drainTime)
	}
	m.anyStateless.Store(now < m.statelessUntil)
	return mode(m.current.Swap(int32(next))) != next
}

// chooseMode brings the node's mode up to date, and reports whether that changed it.
func (h *Host) chooseMode() bool {
	changed := h.modes.choose(h.ReadReplicas(), h.Net.Self(), wait.Elapsed())
	stride := 1
	if h.modes.mode() == modeRemote && len(h.Meta.Self().Roles) == 1 {
		// The replicas poll the store, and their replies show when this gateway is behind.
		stride = len(h.OtherGateways()) / cluster.MaxEmbeddedReplicas
	}
	h.State.PollLessOften(stride)
	return changed
}

// awaitMembers keeps every gateway of a large cluster from taking leases as it starts, only to give them up.
func (h *Host) awaitMembers() {
	setting := cmp.Or(h.Meta.Self().ReadReplica, meta.AutoReplica)
	if !h.modes.gateway || setting != meta.AutoReplica || len(h.State.Catalog().Collections) == 0 {
		return
	}
	for began := time.Now(); !h.Meta.Ready() && time.Since(began) < membersWait; {
		time.Sleep(firstPause)
	}
}

// noteReplicasWanted is told that another node's gateway uses this node's replicas.
func (h *Host) noteReplicasWanted() {
	h.modes.noteWanted(wait.Elapsed())
	if !h.HasReplica() {
		h.wake.Raise()
	}
}

// HasReplica reports whether this node is to follow the logs.
func (h *Host) HasReplica() bool { return h.modes.mode() == modeLocal }

// HasStatelessGateways reports whether some gateway of the cluster may be taking writes with no replica, and so with no lease.
func (h *Host) HasStatelessGateways() bool { return h.modes.anyStateless.Load() }

// LatelyUnleased reports whether this gateway's replica of a collection may have lacked leases a moment ago.
func (h *Host) LatelyUnleased(id catalog.ID) bool {
	c := h.Opened(id)
	return c != nil && c.logs != nil && c.logs.LatelyUnleased()
}

// replicaHosts lists the nodes whose replicas this node is to use.
func (h *Host) replicaHosts() []transport.Addr {
	if h.modes.mode() != modeRemote {
		return nil
	}
	return h.ReadReplicas().Hosts
}

// otherReplicas lists the other nodes that follow the logs.
func (h *Host) otherReplicas() []transport.Addr {
	return slices.DeleteFunc(h.ReadReplicas().All(), func(addr transport.Addr) bool { return addr == h.Net.Self() })
}

// otherReplicaHosts lists those of them that stateless gateways use.
func (h *Host) otherReplicaHosts() []transport.Addr {
	return slices.DeleteFunc(slices.Clone(h.ReadReplicas().Hosts), func(addr transport.Addr) bool { return addr == h.Net.Self() })
}

// followMode replaces a collection that was opened in another mode. Its successor takes over only once it can answer,
// and the iterators that began without it have ended, so clients notice nothing.
func (h *Host) followMode(ctx context.Context, c *Collection, budget *memoryBudget, helpers *sync.WaitGroup) {
	def, wanted, next := c.Def(), h.modes.mode(), c.successor.Load()
	if next != nil && (next.mode() != wanted || next.crashed.Load() != nil) {
		next.Logs.Close()
		c.successor.Store(nil)
		return
	}
	switch {
	case c.mode() == wanted:
	case wanted == modeIdle:
		// While a shard is down, its mirror may have deletes that force-recover will need.
		if c.Logs.Ready() && !h.pins.hasOlder(c, time.Now()) {
			h.replace(ctx, c, nil, helpers)
		}
	case next == nil:
		h.changing.Lock()
		defer h.changing.Unlock()
		if v := h.State.View(def.ID); v != nil && h.Opened(def.ID) == c {
			c.successor.Store(h.openCollection(def, v, false))
			h.wake.Raise()
		}
	default:
		next.define(def)
		next.maintain(ctx, def.ID, budget, helpers)
		if !next.available() {
			return
		}
		if next.firstAvailable.IsZero() {
			next.firstAvailable = time.Now()
		}
		if !h.pins.hasOlder(c, next.firstAvailable) {
			h.replace(ctx, c, next, helpers)
		}
	}
}

// replace puts next, which may be nil, in the place of an open collection.
func (h *Host) replace(ctx context.Context, c, next *Collection, helpers *sync.WaitGroup) {
	h.changing.Lock()
	defer h.changing.Unlock()
	id, open := c.Def().ID, maps.Clone(*h.open.Load())
	if open[id] != c {
		return
	}
	delete(open, id)
	if next != nil {
		next.define(c.Def())
		open[id] = next
	}
	h.open.Store(&open)
	c.handedOver.Store(next != nil)
	h.spares.newCollections.Raise()
	helpers.Go(func() {
		_ = wait.Sleep(ctx, drainTime)
		c.Logs.Close()
	})
}

func (c *Collection) mode() mode {
	if c.remote != nil {
		return modeRemote
	}
	return modeLocal
}

// close gives up the collection's leases, and fails its calls.
func (c *Collection) close() {
	c.Logs.Close()
	if next := c.successor.Load(); next != nil {
		next.Logs.Close()
	}
}
