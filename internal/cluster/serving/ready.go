package serving

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// A load balancer goes by a gateway's readiness, so the gateway should be unready only if clients
// are better off elsewhere. When a shard loses its majority, no gateway can read that collection. If
// they all became unready, the other collections would be down too. A gateway that cannot read a
// collection therefore asks the other gateways whether they can.

const (
	// settling is how long a new collection may take to elect its leaders, a matter of milliseconds
	// as a rule, before it counts as unavailable. A new gateway gets as long to reach every collection.
	settling = 10 * time.Second
	// outageCheckEvery is the pause between checks, and also how long the other gateways get to answer.
	outageCheckEvery = 250 * time.Millisecond
	// outageChecks is how many checks in a row must agree. Gateways lose and regain a collection
	// at slightly different moments, so a single check could blame whichever is the unluckiest.
	outageChecks = 2
	// maxPeersAsked keeps hundreds of gateways from all asking one another when a collection is down.
	maxPeersAsked = 8
	// maxAvailableCalls bounds the calls from other gateways that are handled at once.
	maxAvailableCalls = 256
	// maxWoken bounds the idle collections that one check wakes.
	maxWoken = 8
)

// readiness is what a gateway remembers of the collections that it cannot read.
type readiness struct {
	*registry
	gateway   bool
	startedAt uint64 // the catalog's version then; collections with higher IDs are new

	// started is set once the gateway has been able to read every collection, or has tried for settling.
	started atomic.Bool
	outages sync.Map // from catalog.ID to outage; only watchOutages writes it
	// isolatedChecks counts the latest checks, in a row, at which watchIsolation found another gateway to be the better choice.
	isolatedChecks atomic.Int64
	// unprovenChecks counts the latest checks, in a row, at which a collection was down and only idle ones were available.
	unprovenChecks atomic.Int64
}

// newReadiness also registers the handlers by which other gateways compare themselves with this one.
func newReadiness(collections *registry, gateway bool) *readiness {
	r := &readiness{registry: collections, gateway: gateway, startedAt: collections.State.Catalog().Version}
	protocol.AvailableMethod.Serve(r.Net, maxAvailableCalls, r.serveAvailable)
	protocol.NewCollectionsMethod.Serve(r.Net, maxAvailableCalls, r.serveNewCollections)
	protocol.ProveReadMethod.Serve(r.Net, maxAvailableCalls, r.serveProveRead)
	return r
}

// outage counts the latest checks, in a row, at which a collection was unavailable here, and at
// which it was also available on another gateway.
type outage struct{ checks, onlyHere int }

func (r *readiness) outageOf(id catalog.ID) outage {
	stored, _ := r.outages.Load(id)
	o, _ := stored.(outage)
	return o
}

// available reports whether a bounded read of the collection, which may be nil, could be answered.
func (c *Collection) available() bool {
	return c != nil && len(c.views()) > 0 && !c.stuck() && c.Logs.Ready()
}

// proven reports whether the collection is available, and not just taken to be because it is idle.
func (c *Collection) proven() bool { return c.available() && (c.logs == nil || c.logs.Following()) }

// wake has the collection, which may be nil, follow its logs again. It reports whether it was idle.
func (c *Collection) wake() bool {
	if c == nil || c.logs == nil || !c.logs.Idle() {
		return false
	}
	c.logs.Wake()
	return true
}

// whyUnavailable names the reason for which available is false.
func (c *Collection) whyUnavailable() string {
	if c == nil {
		return "it has not read a view from the object store"
	}
	if len(c.views()) > 0 && !c.stuck() {
		return "it does not hear from the leader of every shard"
	}
	if err := c.openError.Load(); err != nil {
		return fmt.Sprintf("it cannot open the newest view: %v", *err)
	}
	return "it has not read the newest view from the object store"
}

// unavailable returns the collections that this gateway cannot read, and whether there is any that it can.
// It leaves out those that are being created, dropped or restarted after a panic.
func (r *readiness) unavailable() (down []*catalog.Collection, someAvailable bool) {
	open := *r.open.Load()
	for _, def := range r.State.Catalog().Collections {
		c := open[def.ID]
		if c.available() {
			someAvailable = true
			continue
		}
		creating := uint64(def.ID) > r.startedAt && (c == nil || time.Since(c.opened) < settling && !c.Logs.Stale())
		dropping := r.State.Catalog().Closed(def.ID) || c != nil && c.Logs.Epoch() == catalog.DropEpoch
		panicked := c != nil && (c.crashed.Load() != nil || c.justRestarted())
		if !creating && !dropping && !panicked {
			down = append(down, def)
		}
	}
	return down, someAvailable
}

// ready reports whether a load balancer should send clients to this gateway. It should if the gateway
// can read every collection, or if it can read some and no other gateway is known to read the rest.
// A node that is no gateway need not wait for its replicas, since gateways find out about those by polling.
func (r *readiness) ready() bool {
	if !r.gateway {
		return true
	}
	if r.isolatedChecks.Load() >= outageChecks {
		return false
	}
	down, someAvailable := r.unavailable()
	if len(down) == 0 {
		return true
	}
	if r.unprovenChecks.Load() >= outageChecks {
		return false
	}
	onlyHere := func(def *catalog.Collection) bool { return r.outageOf(def.ID).onlyHere >= outageChecks }
	return someAvailable && r.started.Load() && !slices.ContainsFunc(down, onlyHere)
}

// outageProblems describes the collections that this gateway cannot read, whether or not it is ready.
func (r *readiness) outageProblems() (problems []protocol.Problem) {
	down, _ := r.unavailable()
	for _, def := range down {
		o := r.outageOf(def.ID)
		if o.checks < outageChecks {
			continue
		}
		others := "no other gateway is known to be able to"
		if o.onlyHere > 0 {
			others = "another gateway can"
		}
		problems = append(problems, protocol.Problem{
			Kind:   "collection_unavailable",
			Detail: fmt.Sprintf("this gateway cannot read collection %q, and %s; %s", def.Name, others, (*r.open.Load())[def.ID].whyUnavailable()),
		})
	}
	return problems
}

// watchOutages keeps r up to date until ctx ends. It sends nothing while all is well.
func (r *readiness) watchOutages(ctx context.Context) {
	began := time.Now()
	for wait.Sleep(ctx, outageCheckEvery) == nil {
		down, _ := r.unavailable()
		if len(down) == 0 || time.Since(began) > settling {
			r.started.Store(true)
		}
		if len(down) == 0 && r.mayBeCutOff() {
			r.proveSome()
		}
		if len(down) > 0 && !r.proveSome() {
			r.unprovenChecks.Add(1)
		} else {
			r.unprovenChecks.Store(0)
		}
		ids := make([]catalog.ID, len(down))
		for i, def := range down {
			ids[i] = def.ID
		}
		r.record(ids, askNodes(ctx, r.Net, r.OtherGateways(), protocol.AvailableMethod, ids))
	}
}

// mayBeCutOff reports whether this node has lost etcd or some peer. Idle collections would not notice a cut by themselves.
func (r *readiness) mayBeCutOff() bool { return !r.Meta.Connected() || len(r.Net.Unreachable()) > 0 }

// proveSome reports whether any collection is proven. If not, it wakes some idle ones, so that the next check can tell.
func (r *readiness) proveSome() bool {
	open := *r.open.Load()
	for _, c := range open {
		if c.proven() {
			return true
		}
	}
	woken := 0
	for _, c := range open {
		if woken < maxWoken && c.wake() {
			woken++
		}
	}
	return false
}

// record counts one check, at which some collections were down here and some of those were available elsewhere.
func (r *readiness) record(down, elsewhere []catalog.ID) {
	for id := range r.outages.Range {
		if !slices.Contains(down, id.(catalog.ID)) {
			r.outages.Delete(id)
		}
	}
	for _, id := range down {
		last := r.outageOf(id)
		next := outage{checks: last.checks + 1}
		if slices.Contains(elsewhere, id) {
			next.onlyHere = last.onlyHere + 1
		}
		r.outages.Store(id, next)
	}
}

// askNodes returns those of some collections that any of some other nodes names in its answer to a call.
func askNodes[ID catalog.ID | string](ctx context.Context, net *transport.Network, others []transport.Addr, method protocol.Method[[]ID, []ID], ids []ID) []ID {
	if len(ids) == 0 {
		return nil
	}
	return gather(ctx, net, others, method, ids)
}

// gather puts one question to a sample of some nodes, which it reorders, and joins their answers.
func gather[Question, ID any](ctx context.Context, net *transport.Network, others []transport.Addr, method protocol.Method[Question, []ID], question Question) []ID {
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), maxPeersAsked)]
	ctx, cancel := context.WithTimeout(ctx, outageCheckEvery)
	defer cancel()
	replies := make([][]ID, len(others))
	var calls sync.WaitGroup
	for i, addr := range others {
		// A gateway that does not answer is no better a choice than this one.
		calls.Go(func() { replies[i], _ = method.Call(ctx, net, addr, question) })
	}
	calls.Wait()
	return slices.Concat(replies...)
}

// serveAvailable handles protocol.KindAvailable. An idle collection may be down here too, so it is woken for the next call.
func (r *readiness) serveAvailable(_ context.Context, ids []catalog.ID) ([]catalog.ID, error) {
	open := *r.open.Load()
	for _, id := range ids {
		open[id].wake()
	}
	return slices.DeleteFunc(ids, func(id catalog.ID) bool { return !open[id].proven() }), nil
}

// staleDefinitionAfter is several times what it takes to read the catalog once the logs have told of a change.
const staleDefinitionAfter = 2 * time.Second

// problems lists the collections that this gateway cannot read, and those that it refuses to serve
// because it cannot read their new definitions.
func (r *readiness) problems() []protocol.Problem {
	if !r.gateway {
		return nil
	}
	problems := r.outageProblems()
	if r.State.CatalogBehind() && r.State.CatalogWait(time.Now()) > staleDefinitionAfter { // A dropped collection's logs may go before they tell of it.
		problems = append(problems, protocol.Problem{Kind: "catalog_stale", Detail: "the catalog has changed, and this gateway cannot read it"})
	}
	for _, c := range *r.open.Load() {
		problems = append(problems, c.catchUpProblems()...)
		since := c.supersededAt.Load()
		if since != nil && time.Since(*since) > staleDefinitionAfter {
			problems = append(problems, protocol.Problem{Kind: "catalog_stale", Detail: fmt.Sprintf(
				"collection %q was changed or dropped, and this gateway refuses calls for it until it can read the catalog", c.def.Load().Name)})
		}
	}
	return problems
}
