// Package readreplica is the growing side of every read. A Replica follows a collection's replication streams and holds
// its leases. Given what the query nodes found in a view with frontier F, it obtains a snapshot T,
// hides the rows that have changed, and merges in the rows written in (F, T].
//
// Invariant: every row that Finish returns has been checked against mirrors that held every delete that
// was acknowledged before the snapshot was asked for, unless its Freshness gave that up.
//
// It runs in a gateway, or on a stream node for many gateways. The package knows nothing of gateways or query nodes.
package readreplica

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/admission"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// Host is what the replicas of one process share.
type Host struct {
	hub       *shardclient.Hub
	shared    sharedMirrors
	slowReads *admission.Queue
}

// NewHost returns a Host, and registers its handlers.
func NewHost(net *transport.Network) *Host {
	h := &Host{hub: shardclient.NewHub(net), slowReads: admission.NewGrowingScanQueue()}
	protocol.ChangedKeysMethod.Serve(net, maxChangedKeysCalls, h.shared.serve)
	return h
}

// NewLoneHost returns a Host with no network, which can only Attach.
func NewLoneHost() *Host { return &Host{slowReads: admission.NewGrowingScanQueue()} }

// Open starts to follow a collection's writes above floor, as shardclient.Hub.Open does. Through the
// Follower the caller writes to the logs, trims the mirrors, and in the end gives up the leases.
func (h *Host) Open(c *catalog.Collection, floor hlc.Timestamp, onPanic func(recovered any)) (*Replica, *shardclient.Follower) {
	follower := h.hub.Open(c, floor, onPanic)
	return h.Attach(follower), follower
}

// Replicas returns how many collections have one here.
func (h *Host) Replicas() int { return h.hub.Followers() }

// Attach returns a replica that reads through logs which are already being followed.
func (h *Host) Attach(logs Logs) *Replica { return &Replica{host: h, logs: logs} }

// Logs is the part of a shardclient.Follower that reads need.
type Logs interface {
	Acquire(context.Context, shardclient.Freshness) (shardclient.Snapshot, error)
	Peek(shardclient.Freshness) (shardclient.Snapshot, bool)
	Epoch() catalog.Epoch
}

// Replica finishes the reads of one collection. It is safe for concurrent use.
type Replica struct {
	host *Host
	logs Logs

	changing sync.Mutex
	views    atomic.Pointer[[]*View] // newest first; replaced, never modified, and only under changing
}
