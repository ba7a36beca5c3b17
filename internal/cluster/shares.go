package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/view"
)

// A view grows with the rows, and so does the number of query nodes. If each read
// every view, and polled for it, the object store's load would grow with the
// square. So the meta nodes, which follow the store anyway, hand each its share.

const (
	// sharePatience is how long a query node waits for a meta node before it reads
	// the store itself. The meta node waits half as long for a view to reach it.
	sharePatience = time.Second
	// maxShareCalls is room for every query node of a large cluster at once.
	maxShareCalls = 4096
)

// ServeShares answers the nodes that AskShares.
func (s *State) ServeShares(net *transport.Network) {
	protocol.Answer(net, protocol.KindNews, maxShareCalls, s.news)
}

func (s *State) news(ctx context.Context, ask protocol.AskNews) (protocol.News, error) {
	ctx, cancel := context.WithTimeout(ctx, sharePatience/2)
	defer cancel()
	k := s.known.Load()
	for ; !k.reaches(ask.Heard); k = s.known.Load() {
		select {
		case <-k.replaced:
		case <-ctx.Done():
			return protocol.News{}, failure.Unavailable.Errorf("this node has not read those views yet")
		}
	}
	if time.Since(*s.lastRead.Load()) > staleAfter {
		return protocol.News{}, failure.Unavailable.Errorf("this node cannot follow the object store")
	}
	news := protocol.News{Catalog: k.catalog.Version}
	for id, v := range k.views {
		if have, ok := ask.Have[id]; !ok || have < v.Number {
			news.Shares = append(news.Shares, shareOf(v, ask.Owner))
		}
	}
	return news, nil
}

func (k *known) reaches(wanted map[catalog.ID]view.Number) bool {
	for id, n := range wanted {
		if v := k.views[id]; (v == nil || v.Number < n) && !k.catalog.Dropped(id) {
			return false
		}
	}
	return true
}

// shareOf returns v with other nodes' regions cut down to their names. Those must
// stay: a node may be loading one that is about to move to it, and takes a region
// that the published view does not name to have no sections in the deltas.
func shareOf(v *view.View, owner transport.Addr) *view.View {
	share := *v
	share.Regions = slices.Clone(v.Regions)
	for i, r := range v.Regions {
		if !slices.Contains(r.Owners, owner) {
			share.Regions[i] = view.Region{ID: r.ID, File: r.File}
		}
	}
	return &share
}

// AskShares has s follow the meta nodes, and the store only when they fail. Its
// views may then describe only this node's regions. It must be called before Run.
func (s *State) AskShares(net *transport.Network, members func() []meta.Member) {
	turn := xxhash.Sum64String(string(net.Self())) // stays with one node until it fails
	s.askNews = func(ctx context.Context, ask protocol.AskNews) (news protocol.News, err error) {
		var servers []transport.Addr
		for _, m := range members() {
			if m.Alive && m.Has(Meta) {
				servers = append(servers, m.Addr)
			}
		}
		if len(servers) == 0 {
			return news, failure.Unavailable.Errorf("no meta node is known")
		}
		ask.Owner = net.Self()
		if news, err = protocol.Ask[protocol.News](ctx, net, servers[turn%uint64(len(servers))], protocol.KindNews, ask); err != nil {
			turn++
		}
		return news, err
	}
}

// WholeView is View with every region, even on a node that follows only its share.
func (s *State) WholeView(ctx context.Context, id catalog.ID) *view.View {
	if s.askNews == nil {
		return s.View(id)
	}
	v, _ := view.Latest(ctx, s.store, id) // nil, as from View, if it is not known
	return v
}

// readShares does read's work through a meta node, and reports whether it could.
func (s *State) readShares(ctx context.Context, heard map[string]uint64) bool {
	if s.askNews == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	k := s.known.Load()
	ask := protocol.AskNews{Have: map[catalog.ID]view.Number{}, Heard: map[catalog.ID]view.Number{}}
	for _, c := range k.catalog.Collections {
		ask.Heard[c.ID] = view.Number(heard[viewTopic(c.ID)])
		if v := k.views[c.ID]; v != nil {
			ask.Have[c.ID] = v.Number
		}
	}
	news, err := s.askNews(ctx, ask)
	if err == nil && max(news.Catalog, heard[catalogTopic]) > k.catalog.Version {
		err = s.Refresh(ctx)
	}
	for _, v := range news.Shares {
		if v != nil { // the meta node validated the whole
			s.learnView(ctx, v)
		}
	}
	return err == nil
}
