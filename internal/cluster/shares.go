package cluster

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// If each query node read every view, and polled for it, the object store's load would
// grow with rows times nodes. So the meta nodes, which follow the store anyway, hand
// each its share.

const (
	// sharePatience is how long a query node waits for one meta node. The meta node
	// waits half as long for a view to reach it.
	sharePatience = 2 * time.Second
	// joinPatience is how long a new query node waits to hear of a meta node, and then
	// for its first share, which is large. Hundreds may be starting together.
	joinPatience = 6 * time.Second
	// joinPause is how often it looks meanwhile, in its own memory.
	joinPause = 20 * time.Millisecond
	// patiencePerRegion is how long a query node goes without news before it turns to the
	// store: half a minute for a collection that needs a thousand nodes. A slow store makes
	// every meta node fail, and is the worst moment for them all to read it.
	patiencePerRegion = 4 * time.Millisecond
	// maxShareCalls is room for every query node of a large cluster at once.
	maxShareCalls = 4096
	// keptViews is how far behind a query node may be and still get only a difference.
	keptViews = 8
)

// ServeShares answers the nodes that AskShares.
func (s *State) ServeShares(net *transport.Network) {
	d := &dealer{state: s, decks: map[catalog.ID]*deck{}}
	protocol.NewsMethod.Serve(net, maxShareCalls, d.news)
}

// dealer hands out shares. It works on each view once, however many nodes ask.
type dealer struct {
	state *State
	mu    sync.Mutex // guards decks, and all in them
	decks map[catalog.ID]*deck
}

// deck is one collection's newest view, ready to be dealt.
type deck struct {
	views   []*view.View // the last few that were dealt, newest first
	shares  map[transport.Addr][]view.Region
	patches map[view.Number]*view.Patch // by where they start
	lone    []transport.Addr            // see loneOwners
}

func (d *dealer) news(ctx context.Context, ask protocol.AskNews) (protocol.News, error) {
	ctx, cancel := context.WithTimeout(ctx, sharePatience/2)
	defer cancel()
	for k := d.state.known.Load(); !d.state.reaches(k, ask.Heard); k = d.state.known.Load() {
		select {
		case <-k.replaced:
		case <-ctx.Done():
			return protocol.News{}, failure.Unavailable.Errorf("this node has not read those views yet")
		}
	}
	if time.Since(*d.state.lastRead.Load()) > staleAfter {
		return protocol.News{}, failure.Unavailable.Errorf("this node cannot follow the object store")
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	k := d.state.known.Load()
	maps.DeleteFunc(d.decks, func(id catalog.ID, _ *deck) bool { return k.views[id] == nil })
	news := protocol.News{Catalog: k.catalog.Version}
	for id, v := range k.views {
		if have, ok := ask.Have[id]; !ok || have < v.Number {
			d.decks[id] = cmp.Or(d.decks[id], &deck{})
			news.Shares = append(news.Shares, d.decks[id].deal(v, have, ask.Owner))
		}
	}
	return news, nil
}

func (d *deck) deal(v *view.View, have view.Number, owner transport.Addr) protocol.Share {
	if len(d.views) == 0 || d.views[0] != v {
		d.views = slices.Insert(d.views[:min(len(d.views), keptViews)], 0, v)
		d.shares, d.patches = view.Shares(v.Regions), map[view.Number]*view.Patch{}
		d.lone = loneOwners(v)
	}
	old := &view.View{}
	if i := slices.IndexFunc(d.views, func(v *view.View) bool { return v.Number == have }); i >= 0 {
		old = d.views[i]
	}
	if d.patches[old.Number] == nil {
		d.patches[old.Number] = view.NewPatch(old, v)
	}
	share := protocol.Share{View: *v, Since: old.Number, Patch: d.patches[old.Number]}
	share.View.Regions, share.View.Deltas, share.View.Checkpoints = d.shares[owner], nil, nil
	share.View.Archive = view.Archive{}
	share.Lone = anyBut(d.lone, owner)
	return share
}

// loneOwners returns the nodes that have the only copy of some region.
func loneOwners(v *view.View) (owners []transport.Addr) {
	for i := range v.Regions {
		if r := &v.Regions[i]; len(r.Owners) == 1 && !slices.Contains(owners, r.Owners[0]) {
			owners = append(owners, r.Owners[0])
		}
	}
	return owners
}

func anyBut(nodes []transport.Addr, self transport.Addr) bool {
	return slices.ContainsFunc(nodes, func(node transport.Addr) bool { return node != self })
}

// HasLoneRegion reports whether, in a collection's newest view, a node other than this one, self, has
// the only copy of some region. It is right even on a node that follows only its share.
func (s *State) HasLoneRegion(id catalog.ID, self transport.Addr) bool {
	v := s.View(id)
	if v == nil {
		return false
	}
	if last, ok := s.lastLone.Load(id); ok && last.(view.Number) >= v.Number {
		return true
	}
	return anyBut(loneOwners(v), self)
}

// reaches reports whether k has the wanted views. One collection that cannot be read must not
// keep back the news of all the others, so it is left for the asker to read from the store.
func (s *State) reaches(k *known, wanted map[catalog.ID]view.Number) bool {
	for id, n := range wanted {
		if v := k.views[id]; (v == nil || v.Number < n) && !k.catalog.Dropped(id) && !s.unreadable(id) {
			return false
		}
	}
	return true
}

// asker is a query node's way to the meta nodes. It belongs to State.Run.
type asker struct {
	net      *transport.Network
	members  func() []meta.Member
	turn     uint64 // stays with one node until it fails
	born     time.Time
	served   time.Time // when one last answered
	answered bool      // the last request was
}

// AskShares has s follow the meta nodes, and the store only when they all fail. Its
// views may then describe only this node's regions. It must be called before Run.
func (s *State) AskShares(net *transport.Network, members func() []meta.Member) {
	s.asker = &asker{net: net, members: members, turn: xxhash.Sum64String(string(net.Self())), born: time.Now()}
}

// servers returns the meta nodes. A new node waits for the first, since hearing of one
// does not wake State.Run.
func (a *asker) servers(ctx context.Context) []meta.Member {
	for {
		servers := slices.DeleteFunc(slices.Clone(a.members()), func(m meta.Member) bool { return !m.Serves(meta.MetaRole) })
		if len(servers) > 0 || time.Since(a.born) > joinPatience || wait.Sleep(ctx, joinPause) != nil {
			return servers
		}
	}
}

// ask tries each meta node in turn.
func (a *asker) ask(ctx context.Context, ask protocol.AskNews) (news protocol.News, err error) {
	servers := a.servers(ctx)
	if len(servers) == 0 {
		return news, failure.Unavailable.Errorf("no meta node is known")
	}
	patience := sharePatience
	if ask.Owner = a.net.Self(); len(ask.Have) < len(ask.Heard) {
		patience = joinPatience
	}
	for range servers {
		ctx, cancel := context.WithTimeout(ctx, patience)
		news, err = protocol.NewsMethod.Call(ctx, a.net, servers[a.turn%uint64(len(servers))].Addr, ask)
		if cancel(); err == nil {
			break
		}
		a.turn++
	}
	return news, err
}

// WholeView is View with every region, even on a node that follows only its share.
func (s *State) WholeView(ctx context.Context, id catalog.ID) *view.View {
	if s.asker == nil {
		return s.View(id)
	}
	v, _ := view.Latest(ctx, s.store, id) // nil, as from View, if it is not known
	return v
}

// readShares gets the news from a meta node, and reports whether the store can be spared.
func (s *State) readShares(ctx context.Context, heard map[string]uint64) bool {
	if s.asker == nil {
		return false
	}
	k := s.known.Load()
	ask := protocol.AskNews{Have: map[catalog.ID]view.Number{}, Heard: map[catalog.ID]view.Number{}}
	for _, c := range k.catalog.Collections {
		ask.Heard[c.ID] = view.Number(heard[viewTopic(c.ID)])
		if v := k.views[c.ID]; v != nil {
			ask.Have[c.ID] = v.Number
		}
	}
	news, err := s.asker.ask(ctx, ask)
	if err == nil && max(news.Catalog, heard[catalogTopic]) > k.catalog.Version {
		ctx, cancel := context.WithTimeout(ctx, storePatience)
		defer cancel()
		err = s.Refresh(ctx)
	}
	for _, share := range news.Shares { // the meta node validated the whole views
		old := &view.View{}
		if share.Since != 0 {
			old = k.views[share.View.Collection]
		}
		if old != nil && old.Number == share.Since && share.Patch != nil {
			if share.Lone {
				s.lastLone.Store(share.View.Collection, share.View.Number)
			}
			s.learnView(ctx, share.Patch.Apply(old, share.View))
		}
	}
	s.asker.answered = err == nil
	if err == nil {
		s.asker.served = time.Now()
	}
	return err == nil || time.Since(s.asker.served) < k.patience()
}

func (k *known) patience() (patience time.Duration) {
	for _, v := range k.views {
		patience += time.Duration(len(v.Regions)) * patiencePerRegion
	}
	return patience
}
