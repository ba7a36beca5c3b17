package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// A gateway that has lost the object store can read it through the meta and index nodes. If they have
// lost it too, no new views are published, and the gateway needs none.

const (
	// maxProxyCalls bounds the reads that a node makes for others at once.
	maxProxyCalls = 128
	// maxProxyBytes bounds one ranged read. A gateway reads only views and the centroids of regions.
	maxProxyBytes = 64 << 20
	// followsWithin is many times what it takes to read a view from a healthy store.
	followsWithin = time.Second
)

// ServeStore answers the reads of other nodes' ProxyStores.
func ServeStore(net *transport.Network, store blob.Store) {
	store = timedStore{store}
	protocol.ReadStoreMethod.Serve(net, maxProxyCalls, func(ctx context.Context, ask protocol.ReadStore) (reply protocol.StoreData, err error) {
		switch {
		case ask.List:
			reply.Objects, err = store.List(ctx, ask.Name)
		case !ask.Ranged:
			reply.Data, err = store.Get(ctx, ask.Name)
		case ask.Size < 0 || ask.Size > maxProxyBytes:
			err = failure.Invalid.Errorf("cannot read %d bytes for another node", ask.Size)
		default:
			reply.Data = make([]byte, ask.Size)
			err = store.ReadAt(ctx, ask.Name, reply.Data, ask.Offset)
		}
		if errors.Is(err, blob.ErrNotFound) {
			return protocol.StoreData{Missing: true}, nil
		}
		return reply, err
	})
}

// ProxyStore is the object store as other nodes read it. It cannot be written to.
type ProxyStore struct {
	net     *transport.Network
	members func() []meta.Member
	turn    atomic.Uint32 // stays with one node until it fails
}

// NewProxyStore returns a store that reads through the meta and index nodes among members.
func NewProxyStore(net *transport.Network, members func() []meta.Member) *ProxyStore {
	return &ProxyStore{net: net, members: members}
}

// read tries each node in turn.
func (p *ProxyStore) read(ctx context.Context, ask protocol.ReadStore) (reply protocol.StoreData, err error) {
	if err := failpoint.Hit("blob/proxy"); err != nil {
		return protocol.StoreData{}, err
	}
	var nodes []transport.Addr
	for _, m := range p.members() {
		if m.Addr != p.net.Self() && (m.Serves(meta.MetaRole) || m.Serves(meta.IndexRole)) {
			nodes = append(nodes, m.Addr)
		}
	}
	slices.Sort(nodes)
	err = errors.New("no meta or index node is known")
	turn := p.turn.Load()
	for range nodes {
		reply, err = protocol.ReadStoreMethod.Call(ctx, p.net, nodes[turn%uint32(len(nodes))], ask)
		if err == nil && reply.Missing {
			return reply, fmt.Errorf("%s: %w", ask.Name, blob.ErrNotFound)
		}
		if err == nil {
			return reply, nil
		}
		p.turn.CompareAndSwap(turn, turn+1)
		turn++
		if ctx.Err() != nil {
			break
		}
	}
	return reply, fmt.Errorf("reading %s through another node: %w", ask.Name, err)
}

// Get implements blob.Store.
func (p *ProxyStore) Get(ctx context.Context, name string) ([]byte, error) {
	reply, err := p.read(ctx, protocol.ReadStore{Name: name})
	return reply.Data, err
}

// ReadAt implements blob.Store.
func (p *ProxyStore) ReadAt(ctx context.Context, name string, data []byte, offset int64) error {
	reply, err := p.read(ctx, protocol.ReadStore{Name: name, Ranged: true, Offset: offset, Size: len(data)})
	if err == nil && copy(data, reply.Data) != len(data) {
		return fmt.Errorf("another node sent %d bytes of %s, not %d", len(reply.Data), name, len(data))
	}
	return err
}

// List implements blob.Store.
func (p *ProxyStore) List(ctx context.Context, folder string) ([]blob.Object, error) {
	reply, err := p.read(ctx, protocol.ReadStore{Name: folder, List: true})
	return reply.Objects, err
}

var errReadOnly = errors.New("the object store cannot be written through another node")

// Put implements blob.Store, and fails.
func (*ProxyStore) Put(context.Context, string, []byte) error { return errReadOnly }

// Delete implements blob.Store, and fails.
func (*ProxyStore) Delete(context.Context, string) error { return errReadOnly }

// RefreshFrom is Refresh from a ledger of the caller's, such as one on a ProxyStore.
func (s *State) RefreshFrom(ctx context.Context, catalogs *catalog.Ledger) error {
	c, err := catalogs.Newer(ctx, s.Catalog())
	if err == nil {
		s.learnCatalog(ctx, c)
	}
	return err
}

// Follows reports whether the node's own reads of the catalog, and of a collection's views, succeed within followsWithin.
func (s *State) Follows(id catalog.ID) bool {
	return !slices.ContainsFunc([]*follower{s.catalogFollower, s.viewFollower(id)}, func(f *follower) bool {
		if f == nil {
			return true
		}
		asked, _, _ := f.state()
		return !asked.IsZero() && time.Since(asked) > followsWithin
	})
}

// ReadViewFrom learns a collection's view from a ledger of the caller's, such as one on a ProxyStore.
func (s *State) ReadViewFrom(ctx context.Context, ledger *view.Ledger, id catalog.ID) error {
	announced := s.Announced()(id)
	if have := s.View(id); have != nil && announced <= have.Number {
		announced = 0
	}
	return s.readViewIn(ctx, ledger, id, announced)
}
