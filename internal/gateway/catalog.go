package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/failure"
	"github.com/parcelbright/tidewater/internal/meta"
	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/snapshot"
	"github.com/parcelbright/tidewater/internal/transport"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// maxShards is far more than the write rate of any cluster calls for.
	maxShards = 64
	// refreshPatience is how long a change of catalog waits for any one node or read.
	refreshPatience = time.Second
)

// Catalog returns the newest catalog, or the last one seen if the object store is down.
func (g *Gateway) Catalog(ctx context.Context) *catalog.Catalog {
	ctx, cancel := context.WithTimeout(ctx, refreshPatience)
	defer cancel()
	_ = g.State.Refresh(ctx) // reads must go on without the store
	return g.State.Catalog()
}

// Collection returns the definition of a collection, from memory if it can.
func (g *Gateway) Collection(ctx context.Context, name string) (*catalog.Collection, error) {
	if def := g.State.Catalog().Named(name); def != nil {
		return def, nil
	}
	if err := g.State.Refresh(ctx); err != nil {
		return nil, failure.Unavailable.Errorf("cannot read the catalog: %v", err)
	}
	return find(g.State.Catalog(), name)
}

func find(c *catalog.Catalog, name string) (*catalog.Collection, error) {
	if def := c.Named(name); def != nil {
		return def, nil
	}
	return nil, failure.NotFound.Errorf("collection %q does not exist", name)
}

// Create adds a collection with def's name, schema and notes. Zero shards means
// the default: as many as give each stream node one replica.
func (g *Gateway) Create(ctx context.Context, def catalog.Collection, shards int) error {
	if shards < 0 || shards > maxShards {
		return failure.Invalid.Errorf("a collection may have 1 to %d shards, not %d", maxShards, shards)
	}
	_, err := g.change(ctx, func(c *catalog.Catalog) error {
		if c.Named(def.Name) != nil {
			return failure.Exists.Errorf("collection %q", def.Name)
		}
		var alive, dead []transport.Addr
		for _, m := range g.Meta.Members() {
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
		if staying := slices.DeleteFunc(slices.Clone(alive), c.Drains); len(staying) >= g.logReplicas {
			alive = staying
		}
		def.ID = catalog.ID(c.Version)
		def.Shards = c.PlaceShards(cmp.Or(shards, min(max(len(alive)/g.logReplicas, 1), maxShards)), g.logReplicas, alive, dead)
		c.Collections = append(c.Collections, &def)
		return nil
	})
	return err
}

// Alter applies edit to a copy of the newest definition, perhaps more than once.
// It may change the metric, the notes and which fields are indexed.
func (g *Gateway) Alter(ctx context.Context, name string, edit func(*catalog.Collection) error) error {
	_, err := g.change(ctx, func(c *catalog.Catalog) error {
		def, err := find(c, name)
		if err != nil {
			return err
		}
		return edit(def)
	})
	return err
}

// Drop removes a collection and everything in it.
func (g *Gateway) Drop(ctx context.Context, name string) error {
	allHeard, err := g.change(ctx, func(c *catalog.Catalog) error {
		def, err := find(c, name)
		c.Collections = slices.DeleteFunc(c.Collections, func(d *catalog.Collection) bool { return d == def })
		return err
	})
	if err != nil || allHeard {
		return err
	}
	// A drop is a takedown: outwait any snapshot that an absent gateway holds.
	return wait.Sleep(ctx, snapshot.DefaultBound)
}

// WoundUp waits for the stream nodes to record the last deletes of the collections dropped
// so far. It reports whether those that did not are too few to be a majority of any log.
func (g *Gateway) WoundUp(ctx context.Context) bool {
	var asked int
	var done atomic.Int64
	var wg sync.WaitGroup
	for _, m := range g.Meta.Members() {
		if m.Has(meta.StreamRole) {
			asked++
			wg.Go(func() {
				if _, err := protocol.Ask[struct{}](ctx, g.Net, m.Addr, protocol.KindWoundUp, struct{}{}); err == nil {
					done.Add(1)
				}
			})
		}
	}
	wg.Wait()
	return max(asked, g.logReplicas)-int(done.Load()) <= g.logReplicas/2 // etcd may have forgotten the dead
}

// change publishes the next catalog and has the nodes on the request path act on
// it, so that the client's next call finds it through any gateway. It reports
// whether they all did.
func (g *Gateway) change(ctx context.Context, edit func(*catalog.Catalog) error) (allHeard bool, err error) {
	if err := g.State.Update(ctx, edit); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, refreshPatience)
	defer cancel()
	var missed atomic.Bool
	var wg sync.WaitGroup
	for _, m := range g.Meta.Members() {
		if m.Has(meta.StreamRole) || m.Has(meta.GatewayRole) {
			wg.Go(func() {
				if _, err := g.Net.Call(ctx, m.Addr, transport.Bulk, protocol.KindRefresh, nil); err != nil {
					missed.Store(true)
				}
			})
		}
	}
	wg.Wait()
	return !missed.Load(), nil
}
