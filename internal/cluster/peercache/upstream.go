package peercache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Every gateway needs every view, and the centroids of every region. Where gateways are many, each gets
// those from an index node, which reads the store once for all of its gateways.

// maxDirectGateways may each read the store. Index nodes would make nearly as many reads for them.
const maxDirectGateways = 16

// upstreamHedgeAfter is how long the first index node may be silent, and then the second. If both
// are, the store is probably slow, and would not be helped by hundreds of gateways turning to it.
var upstreamHedgeAfter = [...]time.Duration{250 * time.Millisecond, 2 * time.Second}

var errNoUpstream = errors.New("this node reads the object store itself")

// Upstream is a gateway's way to the index nodes that ServeGateways. It is safe for concurrent use.
type Upstream struct {
	net     *transport.Network
	members func() []meta.Member
	allowed func() bool
	health  fanout.Tracker
}

// NewUpstream returns an Upstream that chooses among some members, once allowed reports that they all ServeGateways.
func NewUpstream(net *transport.Network, members func() []meta.Member, allowed func() bool) *Upstream {
	return &Upstream{net: net, members: members, allowed: allowed}
}

// nodes returns the index nodes to ask, in order, by rendezvous hashing. There are none in a cluster of few gateways.
func (u *Upstream) nodes() (nodes []transport.Addr) {
	gateways := 0
	for _, m := range u.members() {
		if m.Has(meta.GatewayRole) {
			gateways++
		}
		if m.Serves(meta.IndexRole) {
			nodes = append(nodes, m.Addr)
		}
	}
	if gateways <= maxDirectGateways || slices.Contains(nodes, u.net.Self()) || !u.allowed() {
		return nil
	}
	rank := func(node transport.Addr) uint64 { return xxhash.Sum64String(string(u.net.Self() + node)) }
	slices.SortFunc(nodes, func(a, b transport.Addr) int { return cmp.Compare(rank(a), rank(b)) })
	return nodes[:min(len(nodes), len(upstreamHedgeAfter))]
}

// ask makes a call to each of the nodes in turn, until one succeeds.
func (u *Upstream) ask(ctx context.Context, call func(context.Context, transport.Addr) error) error {
	err := errNoUpstream
	for i, node := range u.nodes() {
		err = u.health.Try(ctx, node, upstreamHedgeAfter[i], timeout, func(ctx context.Context) error { return call(ctx, node) })
		if err == nil {
			break
		}
	}
	return err
}

// View returns a published view that is later than have. After any error the caller should read the store.
func (u *Upstream) View(ctx context.Context, have *view.View, want view.Number) (next *view.View, err error) {
	err = u.ask(ctx, func(ctx context.Context, node transport.Addr) error {
		diff, err := protocol.ViewDiffMethod.Call(ctx, u.net, node, protocol.AskViewDiff{Collection: have.Collection, From: have.Number, To: want})
		if err == nil {
			next, err = view.Diff(diff).Apply(have)
		}
		return err
	})
	return next, err
}

// Heads returns store, with a short cut for segment.OpenBase. It should be used for nothing else.
func (u *Upstream) Heads(store blob.Store) blob.Store {
	return &headStore{Store: store, upstream: u}
}

// headStore fetches all of a base file's head at the first read, and keeps it until the last.
type headStore struct {
	blob.Store
	upstream *Upstream
	heads    sync.Map // of []byte, by file
}

// ReadAt implements blob.Store.
func (s *headStore) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	kept, _ := s.heads.LoadAndDelete(name)
	head, _ := kept.([]byte)
	if offset == 0 {
		// Only the store may say that a file is missing or damaged, so the error is of no use.
		_ = s.upstream.ask(ctx, func(ctx context.Context, node transport.Addr) (err error) {
			head, err = protocol.BaseHeadMethod.Call(ctx, s.upstream.net, node, protocol.AskRange{File: name})
			return err
		})
	}
	end := int(offset) + len(p)
	if end > len(head) {
		return s.Store.ReadAt(ctx, name, p, offset)
	}
	if end < len(head) {
		s.heads.Store(name, head)
	}
	copy(p, head[offset:])
	return nil
}
