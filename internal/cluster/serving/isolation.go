package serving

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

// A gateway can hold a collection's views and follow its logs, and still fail every read for want of
// another service. That service may be down or slow for every gateway, so this one becomes unready
// only while another proves, by prompt reads of its own, that clients are better off there.

// watchIsolation keeps r.isolatedChecks up to date until ctx ends. It sends nothing while all is well.
func (r *readiness) watchIsolation(ctx context.Context) {
	for wait.Sleep(ctx, outageCheckEvery) == nil {
		names := failingReads(ctx, r.unreachableCollections())
		for _, c := range r.outdatedCollections() {
			r.State.Poll() // so that it is ready again as soon as the store is back
			names = append(names, c.name)
		}
		if r.State.CatalogWait(time.Now()) >= RefreshTimeout && r.State.CatalogBehind() {
			r.State.Poll()
			names = append(names, r.unknownCollections(ctx)...)
		}
		if len(askNodes(ctx, r.Net, r.OtherGateways(), protocol.ProveReadMethod, names)) > 0 {
			r.isolatedChecks.Add(1)
		} else {
			r.isolatedChecks.Store(0)
		}
	}
}

// watchReplicaIsolation is watchIsolation for the replicas that stateless gateways use. For each collection it counts
// the latest checks, in a row, at which this node could not reach the query nodes and another replica's node could.
func (h *Host) watchReplicaIsolation(ctx context.Context) {
	for wait.Sleep(ctx, outageCheckEvery) == nil {
		var names []string
		if h.modes.hosting(wait.Elapsed()) {
			names = failingReads(ctx, h.readiness.unreachableCollections())
		}
		onlyHere := len(names) > 0 && len(gather(ctx, h.Net, h.otherReplicaHosts(), protocol.ProveReadMethod, names)) > 0
		for _, c := range *h.open.Load() {
			if onlyHere && slices.Contains(names, c.name) {
				c.cutOffChecks.Add(1)
			} else {
				c.cutOffChecks.Store(0)
			}
		}
	}
}

// cutOff reports whether gateways are better off at another replica, because this one cannot reach the query nodes.
func (c *Collection) cutOff() bool { return c.cutOffChecks.Load() >= outageChecks }

// outdatedCollections returns those whose calls are being refused, because they have changed and the catalog cannot be read.
func (r *readiness) outdatedCollections() (outdated []*Collection) {
	if r.State.CatalogWait(time.Now()) < RefreshTimeout {
		return nil
	}
	for _, c := range *r.open.Load() {
		if r.Superseded(c.def.Load()) {
			outdated = append(outdated, c)
		}
	}
	return outdated
}

// unknownCollections names those that other gateways have, and that are newer than this gateway's catalog.
func (r *readiness) unknownCollections(ctx context.Context) []string {
	names := gather(ctx, r.Net, r.OtherGateways(), protocol.NewCollectionsMethod, r.State.Catalog().Version)
	slices.Sort(names)
	return slices.Compact(names)
}

func (r *readiness) serveNewCollections(_ context.Context, version uint64) (names []string, _ error) {
	for _, def := range r.State.Catalog().Collections {
		if uint64(def.ID) > version {
			names = append(names, def.RecordName())
		}
	}
	return names, nil
}

// readOutage notes for how long a collection's reads have only failed, for want of a query node. A
// gateway that is merely busy still answers some, and turning its clients away would overload the next.
type readOutage struct{ since atomic.Int64 }

// readOutageAfter outlasts a failover between two owners of a region.
const readOutageAfter = time.Second

func (o *readOutage) note(err error) {
	if fanout.Retryable(err) && !fanout.IsStoreFailure(err) {
		o.since.CompareAndSwap(0, wait.Elapsed())
	} else if err == nil && o.since.Load() != 0 {
		o.since.Store(0)
	}
}

func (o *readOutage) lasting() bool {
	since := o.since.Load()
	return since != 0 && wait.Elapsed()-since >= int64(readOutageAfter)
}

// unreachableCollections returns those whose reads all fail, and those that have a region
// to none of whose owners this gateway has been able to connect for several seconds.
func (r *readiness) unreachableCollections() (cutOff []*Collection) {
	unreachable := r.Net.Unreachable()
	reachable := func(p *fanout.Peer) bool { return !slices.Contains(unreachable, p.Addr) }
	lost := func(region fanout.Part) bool {
		return len(region.Owners) > 0 && !slices.ContainsFunc(region.Owners, reachable)
	}
	for _, c := range *r.open.Load() {
		if held := c.views(); c.outage.lasting() || len(unreachable) > 0 && len(held) > 0 && slices.ContainsFunc(held[0].Parts, lost) {
			cutOff = append(cutOff, c)
		}
	}
	return cutOff
}

// failingReads names those of some collections that fail a test read. The reads also keep the gateway
// dialling the query nodes once clients have turned away from it.
func failingReads(ctx context.Context, collections []*Collection) (names []string) {
	ctx, cancel := context.WithTimeout(ctx, outageCheckEvery)
	defer cancel()
	errs := make([]error, len(collections))
	var reads sync.WaitGroup
	for i, c := range collections {
		reads.Go(func() { errs[i] = c.testReach(ctx) })
	}
	reads.Wait()
	for i, c := range collections {
		c.outage.note(errs[i])
		if errs[i] != nil {
			names = append(names, c.name)
		}
	}
	return names
}

// serveProveRead handles protocol.KindProveRead. A gateway that has troubles of its own names
// nothing, so that two cannot both become unready in favour of each other.
func (r *readiness) serveProveRead(ctx context.Context, names []string) ([]string, error) {
	if !r.ready() || len(r.outdatedCollections()) > 0 || len(r.unreachableCollections()) > 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, outageCheckEvery)
	defer cancel()
	if err := r.Refresh(ctx); err != nil {
		return nil, err
	}
	open := *r.open.Load()
	for _, def := range r.State.Catalog().Collections {
		if c := open[def.ID]; slices.Contains(names, def.RecordName()) && c.available() && !r.Superseded(def) {
			return []string{def.RecordName()}, c.testReach(ctx)
		}
	}
	return nil, nil
}
