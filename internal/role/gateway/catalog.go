package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/parcelbright/tidewater/internal/base/compat"
	"github.com/parcelbright/tidewater/internal/base/failpoint"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/serving"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

const (
	// maxShards is far more than the write rate of any cluster calls for.
	maxShards = 64
	// Even an idle shard has heartbeats, ticks and leases. They take about 0.3% of a core for each replica, and
	// 0.08% on every gateway (journal/cluster/shared-machines.md). These limits keep that to about 40% of a node.
	maxReplicasPerCore, maxFollowedPerCore = 128, 512
)

// Catalog returns the newest catalog, or the last one seen if the object store is down.
func (g *Gateway) Catalog(ctx context.Context) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(ctx, serving.RefreshTimeout)
	defer cancel()
	_ = g.State.Refresh(ctx) // reads must go on without the store
	return g.State.Catalog()
}

// CachedCatalog returns the catalog as this gateway last read it, at no cost.
func (g *Gateway) CachedCatalog() *catalog.Catalog { return g.State.Catalog() }

// CurrentCatalog returns the newest catalog. Only the object store can say that nothing is missing from it.
func (g *Gateway) CurrentCatalog(ctx context.Context) (*catalog.Catalog, error) {
	if err := g.Refresh(ctx); err != nil {
		return nil, err
	}
	return g.State.Catalog(), nil
}

// ChangeDatabases applies edit, which must change no collection, to a copy of the newest catalog, perhaps more than once.
func (g *Gateway) ChangeDatabases(ctx context.Context, edit func(*catalog.Catalog) error) error {
	return g.change(ctx, edit)
}

// List returns the collections that exist now.
func (g *Gateway) List(ctx context.Context) ([]*catalog.Collection, error) {
	if err := g.Refresh(ctx); err != nil {
		return nil, err
	}
	return g.State.Catalog().Collections, nil
}

// Collection returns the definition with which to begin a read or a write, from memory unless
// it is known to be out of date. It may be out of date all the same, so a caller whose answer
// depends on it must compare its epoch with Answer.Epoch.
func (g *Gateway) Collection(ctx context.Context, name string) (*catalog.Collection, error) {
	return g.resolve(ctx, name, g.cachedDefinition)
}

func (g *Gateway) cachedDefinition(ctx context.Context, name string) (*catalog.Collection, error) {
	def := g.State.Catalog().Resolve(name)
	if def != nil && g.Superseded(def) {
		return g.awaitDefinition(ctx, name)
	}
	if def != nil && !def.Dropping() {
		return def, nil
	}
	if err := g.Refresh(ctx); err != nil {
		return nil, err
	}
	return find(g.State.Catalog(), name)
}

// awaitDefinition returns what has replaced a superseded definition. Every call for a busy
// collection gets here at the same moment, so they share the node's reader of the catalog.
func (g *Gateway) awaitDefinition(ctx context.Context, name string) (*catalog.Collection, error) {
	waiting, cancel := context.WithTimeout(ctx, serving.RefreshTimeout)
	defer cancel()
	g.State.Poll()
	for wait.Sleep(waiting, catalogPause) == nil {
		def, err := find(g.State.Catalog(), name)
		if err != nil || def.Dropping() { // Only the object store can say that the name has not been taken again.
			if err := g.Refresh(ctx); err != nil {
				return nil, err
			}
			def, err = find(g.State.Catalog(), name)
		}
		if err != nil || !g.Superseded(def) {
			return def, err
		}
	}
	return nil, failure.Unavailable.Errorf("collection %q was changed or dropped, and this gateway has not been able to read the new catalog", name)
}

// Describe returns a definition that reflects every change acknowledged before the call. Either
// the logs or the object store can show that, so it works while one of them is down.
func (g *Gateway) Describe(ctx context.Context, name string) (*catalog.Collection, error) {
	return g.resolve(ctx, name, g.currentDefinition)
}

func (g *Gateway) currentDefinition(ctx context.Context, name string) (*catalog.Collection, error) {
	def := g.State.Catalog().Resolve(name)
	var c *serving.Collection
	if def != nil {
		c = g.Opened(def.ID)
	}
	if c != nil && c.Logs.Leased() && c.Logs.Epoch() <= def.Epoch {
		return def, nil
	}
	err := g.Refresh(ctx)
	if err == nil {
		return find(g.State.Catalog(), name)
	}
	if c != nil {
		_, stalled := c.Logs.Acquire(ctx, shardclient.Freshness{Level: shardclient.Bounded, Bound: shardclient.DefaultBound})
		if stalled == nil && c.Logs.Epoch() <= def.Epoch {
			return def, nil
		}
	}
	return nil, err
}

func find(c *catalog.Catalog, name string) (*catalog.Collection, error) {
	if def := c.Resolve(name); def != nil {
		return def, nil
	}
	return nil, failure.NotFound.Errorf("collection %q does not exist", name)
}

// Create adds a collection with def's name, schema and notes. Zero shards means
// the default: as many as give each stream node one replica.
func (g *Gateway) Create(ctx context.Context, def catalog.Collection, shards int) error {
	return g.CreateIf(ctx, def, shards, CatalogCall{Check: func(uint64, []catalog.Drop) error { return nil }})
}

// CreateIf is Create, except that if the name is free it first asks the call's Permit and Check, and stops at an error.
func (g *Gateway) CreateIf(ctx context.Context, def catalog.Collection, shards int, call CatalogCall) error {
	if shards < 0 || shards > maxShards {
		return failure.Invalid.Errorf("a collection may have 1 to %d shards, not %d", maxShards, shards)
	}
	g.awaitStreamNodes(ctx)
	for {
		var old *catalog.Collection
		err := g.untilCurrent(ctx, func(before *catalog.Catalog) (err error) {
			old, err = g.create(ctx, before, def, shards, call)
			return err
		})
		if old == nil || !old.Dropping() {
			return err
		}
		// The name is not free until the earlier collection's logs have all committed its drop.
		if err := g.FinishDrop(ctx, old); err != nil {
			return failure.Unavailable.Errorf("an earlier collection named %q is still being dropped: %v", def.Name, err)
		}
	}
}

// create also returns the collection that has the name already, if there is one.
func (g *Gateway) create(ctx context.Context, before *catalog.Catalog, def catalog.Collection, shards int, call CatalogCall) (old *catalog.Collection, err error) {
	var naming catalog.Naming
	if before.CheckFree(def.Name) == nil {
		if err := call.permit(before.Get(lastHolder(before, def.Name)), &def); err != nil {
			return nil, err
		}
		naming, err = g.prepareRecords(ctx, before, &def)
		if err != nil {
			return nil, err
		}
	}
	err = g.change(ctx, func(c *catalog.Catalog) error {
		old = c.Named(def.Name)
		if old != nil {
			return failure.Exists.Errorf("collection %q", def.Name)
		}
		if err := cmp.Or(c.CheckFree(def.Name), checkUnchanged(before, c, def.Name), before.CheckFree(def.Name), call.Check(0, c.DropsOf(def.Name))); err != nil {
			return err
		}
		if def.HasStamps() && !c.Allows(compat.Stamped) {
			return failure.Invalid.Errorf("the backup's rows have stamps, which need cluster version %d; finish the upgrade first", compat.Stamped)
		}
		var alive, dead []transport.Addr
		members := g.Meta.Members()
		for _, m := range members {
			if m.Serves(meta.StreamRole) && !c.DiskFailed(m.Addr) {
				alive = append(alive, m.Addr)
			} else if m.Has(meta.StreamRole) {
				dead = append(dead, m.Addr)
			}
		}
		if 2*len(alive) <= g.logReplicas || len(alive)+len(dead) < g.logReplicas {
			return failure.Unavailable.Errorf("a log has %d replicas (see --log-replicas), but %d stream nodes have joined and %d are alive with a working disk",
				g.logReplicas, len(alive)+len(dead), len(alive))
		}
		leaving := func(node transport.Addr) bool { return c.Drains(node) || meta.IsRetiring(members, node) }
		if staying := slices.DeleteFunc(slices.Clone(alive), leaving); len(staying) >= g.logReplicas {
			alive = staying
		}
		def.ID, def.Epoch, def.ChangedIn = catalog.ID(c.Version), 0, 0
		def.Naming, def.FormerKeys, def.EndingTTL, def.Imports, def.DropCauses = naming, nil, catalog.TTL{}, nil, nil
		c.Inherit(&def, def.Name)
		count := cmp.Or(shards, defaultShards(&def.Schema, len(alive), g.logReplicas, len(g.ReadReplicas().All())))
		def.Shards = c.PlaceShards(count, g.logReplicas, alive, dead, meta.Zones(members))
		c.Collections = append(c.Collections, &def)
		return cmp.Or(c.CheckRoom(&def), checkCapacity(c, &def, members))
	})
	return old, err
}

// checkCapacity refuses a collection that has just been added to c, if its shards are too many for some node.
func checkCapacity(c *catalog.Catalog, added *catalog.Collection, members []meta.Member) error {
	const advice = "ask for fewer shards, drop a collection, or add %s"
	shards, replicas := 0, map[transport.Addr]int{}
	for _, collection := range c.Collections {
		shards += len(collection.Shards)
		for _, shard := range collection.Shards {
			for _, addr := range shard.Members {
				replicas[addr]++
			}
		}
	}
	for _, m := range members {
		cores := max(m.Cores, 1)
		chosen := slices.ContainsFunc(added.Shards, func(s catalog.Shard) bool { return slices.Contains(s.Members, m.Addr) })
		if m.Serves(meta.StreamRole) && chosen && replicas[m.Addr] > cores*maxReplicasPerCore {
			return failure.Invalid.Errorf("stream node %s would hold %d shards, over the limit of %d for each of its %d cores; "+advice,
				m.Name, replicas[m.Addr], maxReplicasPerCore, cores, "stream nodes")
		}
		if m.Serves(meta.GatewayRole) && shards > cores*maxFollowedPerCore {
			return failure.Invalid.Errorf("gateway %s would follow %d shards, over the limit of %d for each of its %d cores; "+advice,
				m.Name, shards, maxFollowedPerCore, cores, "cores to it")
		}
	}
	return nil
}

// Alter applies edit to a copy of the newest definition, perhaps more than once. It may change
// anything but its shards, key and vector. If clients can observe the change, edit
// must raise the epoch, and Alter then returns only when no gateway can answer without it.
func (g *Gateway) Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error {
	var def *catalog.Collection
	var before catalog.Epoch
	var hadFeed bool
	err := g.change(ctx, func(c *catalog.Catalog) (err error) {
		def, err = find(c, name)
		if err != nil {
			return err
		}
		if def.Dropping() {
			return failure.NotFound.Errorf("collection %q is being dropped", name)
		}
		before, hadFeed = def.Epoch, def.Properties.ChangeRetentionSeconds > 0
		ttl := def.Properties.TTL
		err = edit(def)
		// If one is ending already, no read has used the TTL that followed it.
		if def.Properties.TTL.Relaxes(ttl) && !def.TTLIsEnding() && c.Allows(compat.Fenced) {
			def.EndingTTL = ttl
		}
		if def.Epoch != before {
			def.ChangedIn = c.Version
			def.DateTouches()
		}
		return err
	})
	if err != nil || def.Epoch == before {
		return err
	}
	if err := g.Fence(ctx, def); err != nil {
		return failure.Unknown.Errorf("the change is in the catalog, but some gateways may not have it yet: %v", err)
	}
	if err := g.finishTTLChange(ctx, def.ID); err != nil {
		return failure.Unknown.Errorf("the change of the time to live has begun, and will finish by itself; until then rows may expire as before: %v", err)
	}
	if err := g.awaitFeedStart(ctx, def, hadFeed); err != nil {
		return failure.Unknown.Errorf("the change is in the catalog, but writes may not be in the change feed yet: %v", err)
	}
	return nil
}

// Drop removes a collection and everything in it. It is a takedown of every row, so it returns
// only when the logs accept no more writes and no gateway that holds a lease can answer. Once
// the catalog marks the collection, the coordinator finishes the drop if this call does not.
// It first calls check with the version of the catalog that created the collection and the recent drops of its name, and stops at an error.
// The call is recorded among those; see catalog.Drop.
func (g *Gateway) Drop(ctx context.Context, name string, call uint64, check func(uint64, []catalog.Drop) error) error {
	if err := g.Refresh(ctx); err != nil {
		return err
	}
	current := g.State.Catalog()
	def, err := find(current, name)
	if err != nil {
		// This call too may be resent after somebody has taken the name. It has its answer even if the store is full.
		_ = g.State.Update(ctx, func(c *catalog.Catalog) error {
			c.RecordDrop(name, call)
			return nil
		})
		return err
	}
	if def.Name != name {
		return errIsAlias(name, def)
	}
	if !def.Dropping() {
		err = cmp.Or(checkNoAliases(def), check(def.NamedIn(), current.DropsOf(name)))
		if err == nil {
			err = g.leaveBans(ctx, def, name)
		}
		if err == nil {
			def, err = g.beginDrop(ctx, def, call)
		}
		if err != nil {
			return err
		}
	}
	err = failpoint.Hit("drop/marked")
	if err == nil {
		err = g.FinishDrop(ctx, def)
	}
	if err != nil {
		return failure.Unknown.Errorf("the drop has begun and will finish by itself, but some gateways may still show rows: %v", err)
	}
	g.broadcastCatalog(ctx)
	if def.RecordName() != name { // A later collection may be given that ledger.
		if err := g.detachBans(ctx, name); err != nil {
			g.Log.Warn("the name of a dropped collection is still linked to that collection's bans in the store", "name", name, "error", err)
		}
	}
	return nil
}

func checkNoAliases(def *catalog.Collection) error {
	if len(def.Naming.Aliases) > 0 {
		return failure.Invalid.Errorf("collection %q cannot be dropped while it has the aliases %q; first switch or drop them", def.Name, def.Naming.Aliases)
	}
	return nil
}

// beginDrop marks a collection as being dropped, and returns its marked definition. It first
// repeats the present epoch in the logs. A shard that has no majority thus gets the drop
// refused with the collection intact, instead of leaving it half dropped.
func (g *Gateway) beginDrop(ctx context.Context, def *catalog.Collection, call uint64) (marked *catalog.Collection, err error) {
	if err := g.CheckDroppable(ctx, def); err != nil {
		return nil, err
	}
	successorTime := g.successorTime(ctx, def)
	err = g.State.Update(ctx, func(c *catalog.Catalog) error {
		marked = c.Get(def.ID)
		if marked == nil || marked.Name != def.Name {
			return failure.NotFound.Errorf("collection %q has been dropped or renamed", def.Name)
		}
		if err := checkNoAliases(marked); err != nil {
			return err
		}
		if def.RecordName() != def.Name {
			c.RecordMoveByDrop(marked, g.departure(def, call))
		}
		if next := c.SwitchedSuccessor(marked); next != nil && c.Allows(compat.Audited) {
			next.Naming.OriginalDropped = max(successorTime, g.Clock(next))
		}
		marked.MarkDropped(g.Clock(def))
		c.RecordDrop(def.Name, call)
		return nil
	})
	return marked, err
}

// change publishes the next catalog and tells the other nodes.
func (g *Gateway) change(ctx context.Context, edit func(*catalog.Catalog) error) error {
	if err := g.State.Update(ctx, edit); err != nil {
		return err
	}
	g.broadcastCatalog(ctx)
	return nil
}

// broadcastCatalog has the nodes on the request path read the catalog, so that the client's next
// call need not wait for that. It only saves time: no promise depends on any node hearing it.
func (g *Gateway) broadcastCatalog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, serving.RefreshTimeout)
	defer cancel()
	var wg sync.WaitGroup
	for _, m := range g.Meta.Members() {
		if m.Has(meta.StreamRole) || m.Has(meta.GatewayRole) {
			wg.Go(func() { _, _ = protocol.RefreshMethod.Call(ctx, g.Net, m.Addr, struct{}{}) })
		}
	}
	wg.Wait()
}

// KnownCollection is Collection if that would neither wait nor fail, and otherwise returns nil.
func (g *Gateway) KnownCollection(name string) *catalog.Collection {
	def := g.State.Catalog().Resolve(name)
	if def == nil || def.Dropping() || g.Superseded(def) {
		return nil
	}
	for _, move := range g.State.Catalog().UnfencedMoves() {
		if _, fenced := g.fencedMoves.Load(move); move.Name == name && !fenced {
			return nil
		}
	}
	return def
}
