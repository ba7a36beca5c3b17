package cluster

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// Notices spreads the news that something has been published. It is a hint.
type Notices interface {
	Announce(topic string, number uint64)
	Notices() (map[string]uint64, <-chan struct{})
}

const (
	// pollEvery is how long news can take when no notice comes. It is shorter
	// than the grace period of an old view, so a node that has lost etcd keeps up.
	pollEvery = 1500 * time.Millisecond
	// staleAfter is how long a node can fail to read the store, and still tell others
	// what is new.
	staleAfter = 2 * pollEvery
	// storePatience is the deadline of one request to the store.
	storePatience   = 10 * time.Second
	catalogTopic    = "catalog"
	viewTopicFormat = "view/%d"
)

func viewTopic(id catalog.ID) string { return fmt.Sprintf(viewTopicFormat, id) }

// IsDroppedTopic reports whether a topic of Notices belongs to a collection that c has dropped.
func IsDroppedTopic(topic string, c *catalog.Catalog) bool {
	var id catalog.ID
	_, err := fmt.Sscanf(topic, viewTopicFormat, &id)
	return err == nil && c.Dropped(id)
}

// State follows the catalog and the views. Its getters never block.
type State struct {
	// FirstVersion, unless nil, chooses the cluster version of the first catalog. Set it before any other use.
	FirstVersion func() compat.Version

	store      blob.Store
	catalogs   *catalog.Ledger
	notices    Notices
	log        *slog.Logger
	wake       wait.Signal
	newCatalog wait.Signal // tells Run to look for collections that have come or gone
	known      atomic.Pointer[known]
	lastRead   atomic.Pointer[time.Time] // when the catalog was last read
	pollStride atomic.Int64              // see PollLessOften
	upstream   ViewSource                // or nil
	asker      *asker                    // or nil

	ledgers         sync.Map // of *view.Ledger, by catalog.ID
	followers       sync.Map // of *follower, by catalog.ID; only Run changes it
	lastLone        sync.Map // of the view.Number of the last share that was Lone, by catalog.ID
	catalogFollower *follower

	mu          sync.Mutex // serialises changes to known, and the subscribers' calls
	subscribers []func(context.Context)
}

// known is immutable.
type known struct {
	catalog  *catalog.Catalog
	views    map[catalog.ID]*view.View
	replaced chan struct{} // closed when there is a newer one
}

// NewState returns a State that knows nothing until Refresh or Run.
func NewState(store blob.Store, notices Notices, log *slog.Logger) *State {
	store = timedStore{store}
	s := &State{store: store, catalogs: catalog.NewLedger(store), notices: notices, log: log, wake: wait.NewSignal(), newCatalog: wait.NewSignal()}
	s.known.Store(&known{&catalog.Catalog{}, map[catalog.ID]*view.View{}, make(chan struct{})})
	s.lastRead.Store(&time.Time{})
	s.catalogFollower = newFollower(catalogTopic, "the catalog", s.readCatalog)
	return s
}

// Catalog returns the newest catalog seen.
func (s *State) Catalog() *catalog.Catalog { return s.known.Load().catalog }

// View returns the newest view seen of a collection, or nil before the first.
func (s *State) View(id catalog.ID) *view.View { return s.known.Load().views[id] }

// Announced returns a lookup of each collection's newest view that this node has heard of by now, but perhaps not read.
func (s *State) Announced() func(catalog.ID) view.Number {
	heard, _ := s.notices.Notices()
	return func(id catalog.ID) view.Number { return view.Number(heard[viewTopic(id)]) }
}

// Views returns the node's one ledger of a collection, which rarely has to read a whole view.
func (s *State) Views(id catalog.ID) *view.Ledger {
	ledger, _ := s.ledgers.LoadOrStore(id, view.NewLedger(s.store, id))
	return ledger.(*view.Ledger)
}

// ViewSource returns a published view that is later than have, without reading the object store here.
type ViewSource func(ctx context.Context, have *view.View, want view.Number) (*view.View, error)

// SetUpstream has s try a source for each announced view, before the store. It must be called before Run.
func (s *State) SetUpstream(source ViewSource) { s.upstream = source }

// Subscribe has f called after each change, one call at a time, and once when Run
// begins. It must be quick, and must not call Refresh, Update or Published.
func (s *State) Subscribe(f func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.subscribers = append(s.subscribers, f)
}

// Refresh reads the catalog now. The subscribers have seen it when it returns.
func (s *State) Refresh(ctx context.Context) error { return s.RefreshFrom(ctx, s.catalogs) }

// Update publishes the next catalog, as catalog.Ledger.Update does, and announces it.
func (s *State) Update(ctx context.Context, edit func(*catalog.Catalog) error) error {
	c, err := s.catalogs.Update(ctx, func(next *catalog.Catalog) error {
		if next.ClusterVersion == 0 && s.FirstVersion != nil {
			next.ClusterVersion = s.FirstVersion()
		}
		err := edit(next)
		// In the first change, no version stands for the newest.
		if next.AuditFloor.IsZero() && (next.ClusterVersion == 0 || next.Allows(compat.Audited)) {
			next.AuditFloor = time.Now().UTC()
		}
		return err
	})
	if err == nil {
		s.notices.Announce(catalogTopic, c.Version)
		s.learnCatalog(ctx, c)
	}
	return err
}

// PruneCatalog is catalog.Ledger.Prune.
func (s *State) PruneCatalog(ctx context.Context, keep uint64) error {
	return s.catalogs.Prune(ctx, keep)
}

// Published announces a view that this node has just published.
func (s *State) Published(v *view.View) {
	s.notices.Announce(viewTopic(v.Collection), uint64(v.Number))
	s.learnView(context.Background(), v)
}

// Poll has the object store read again soon, for a caller that suspects news.
func (s *State) Poll() { s.wake.Raise() }

func (s *State) learnCatalog(ctx context.Context, c *catalog.Catalog) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old := s.known.Load(); c.Version > old.catalog.Version {
		views := maps.Clone(old.views)
		maps.DeleteFunc(views, func(id catalog.ID, _ *view.View) bool { return c.Dropped(id) })
		s.set(ctx, c, views)
		s.newCatalog.Raise()
	}
}

func (s *State) learnView(ctx context.Context, v *view.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	old := s.known.Load()
	if have := old.views[v.Collection]; (have == nil || v.Number > have.Number) && !old.catalog.Dropped(v.Collection) {
		views := maps.Clone(old.views)
		views[v.Collection] = v
		s.set(ctx, old.catalog, views)
	}
}

func (s *State) set(ctx context.Context, c *catalog.Catalog, views map[catalog.ID]*view.View) {
	close(s.known.Swap(&known{c, views, make(chan struct{})}).replaced)
	for _, f := range s.subscribers {
		f(ctx)
	}
}

// CatalogBehind reports whether a newer catalog has been announced than this node has read.
func (s *State) CatalogBehind() bool {
	heard, _ := s.notices.Notices()
	return heard[catalogTopic] > s.Catalog().Version
}
