package sim

import (
	"context"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/role/coordinator/planner"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

const (
	// sessionLife is how long etcd takes to notice that a node has gone.
	sessionLife = time.Second
	// resignFor is how long a coordinator that has resigned leaves the election to the others.
	resignFor = 5 * time.Second
)

// coordinatorNode does for a planner what package coordinator does.
type coordinatorNode struct {
	idle
	*process
	etcd     *etcd
	planner  *planner.Planner // nil unless it believes that it coordinates
	views    *view.Ledger
	replicas planner.Replicas

	resignedUntil time.Duration
}

// etcd knows who is alive and who coordinates, a little late.
type etcd struct {
	members []meta.Member
	elected *coordinatorNode
}

func (w *world) buildSealedSide() {
	e := &etcd{}
	for i := range 2 {
		c := &coordinatorNode{etcd: e}
		c.process = w.newProcess(meta.MetaRole, i+1, c)
		w.coordinators = append(w.coordinators, c)
		w.newProcess(meta.IndexRole, i+1, &indexNode{store: w.store})
	}
	queryNodes := 3
	if w.shape.zoned {
		queryNodes = 3 + w.rand.IntN(4)
	}
	for i := range queryNodes {
		w.newProcess(meta.QueryRole, i+1, idle{})
	}
	w.after(0, func() { e.survey(w) })
}

func (e *etcd) survey(w *world) {
	alive := func(p *process) bool { return p.up && !p.paused && !w.cuts[link{p, p}] }
	e.members = nil
	for _, p := range w.processes {
		e.members = append(e.members, meta.Member{Addr: p.addr, Roles: []string{p.role}, Zone: w.zones[p.addr], Alive: alive(p), Incarnation: uint64(p.life)})
	}
	if e.elected == nil || !alive(e.elected.process) || e.elected.resigned() {
		e.elected = pick(w, w.coordinators...)
	}
	w.after(sessionLife, func() { e.survey(w) })
}

func (c *coordinatorNode) clock() time.Time { return epoch.Add(c.elapsed()) }

func (c *coordinatorNode) resigned() bool { return c.now < c.resignedUntil }

func (c *coordinatorNode) halt() { c.planner = nil }

// learn is how a coordinator hears that it has been replaced, so one that is
// blind or paused carries on as a rival.
func (c *coordinatorNode) learn() {
	if c.etcd.elected != c || c.resigned() {
		c.planner = nil
		return
	}
	if c.planner == nil || c.planner.Deposed() {
		c.counts["planners started"]++
		c.views, c.replicas = view.NewLedger(c.store, collectionID), planner.Replicas{}
		c.planner = planner.New(c.clock(), planner.Config{
			Collection: c.collection(), View: c.view, Policy: c.shape.policy, Rand: c.newRand(), Log: c.logger(c.addr),
		})
	}
	c.repairReplicas()
	c.planner.AllowOffers(c.shape.offers)
	c.planner.AllowFanOut(c.shape.offers)
	c.planner.SetMembers(c.etcd.members)
	c.planner.SetRecordsLengths(true)
	c.planner.SetCollection(c.collection())
	c.planner.Notice(c.view)
	c.step()
}

func (c *coordinatorNode) repairReplicas() {
	if c.shape.zoned {
		c.replicas.Observe(c.standings())
	}
	due, _ := c.replicas.Review(c.clock(), c.catalog, c.etcd.members)
	for _, r := range due {
		next := *c.catalog
		r.Apply(&next)
		c.checkReplacement(r, c.catalog, &next)
		c.catalog = &next
		c.counts["replicas replaced"]++
		c.note("%s replaces %+v", c.addr, r)
	}
}

func (c *coordinatorNode) step() {
	p := c.planner
	if p == nil {
		return
	}
	actions := p.Step(c.clock())
	if p.CutOff() {
		c.counts["coordinators resigned"]++
		c.note("%s resigns", c.addr)
		c.planner, c.resignedUntil = nil, c.now+resignFor
		return
	}
	// A cancelled call goes on, as it may in life. The planner ignores its result.
	for _, call := range actions.Start {
		done := func(reply any, err error) {
			if c.planner == p {
				p.Done(c.clock(), call.ID, reply, err)
				c.step()
			}
		}
		c.later(call.Timeout, func() { done(nil, context.DeadlineExceeded) })
		c.perform(call, done)
	}
	c.wakeAt(actions.Wake.Sub(epoch))
}

func (c *coordinatorNode) perform(call planner.Call, done func(any, error)) {
	work := c.upTo(pick(c.world, 20*time.Millisecond, 20*time.Millisecond, 20*time.Millisecond, 500*time.Millisecond))
	if onStore, ok := call.Request.(planner.StoreWork); ok {
		views := c.views
		c.later(work, func() {
			err := onStore.Do(context.Background(), c.store, views)
			c.inspectStore(onStore)
			done(nil, err)
		})
		return
	}
	to := c.world.process(call.To)
	c.carry(to, transport.Bulk, func() {
		to.later(work, func() {
			to.answer(call, func(reply any, err error) { to.carry(c.process, transport.Bulk, func() { done(reply, err) }) })
		})
	})
}

// inspectStore checks any view that work has published, whatever the coordinator
// was told, and that the views in service still have their files.
func (w *world) inspectStore(work planner.StoreWork) {
	ctx := context.Background()
	if publish, ok := work.(planner.Publish); ok {
		if v, err := view.Get(ctx, w.store.Memory, collectionID, publish.Next.Number); err == nil && v.Number > w.view.Number {
			w.note("view %d: frontier %v, floor %v, %d regions", v.Number, v.Frontier, v.Floor, len(v.Regions))
			w.record([]byte(v.Frontier.String()))
			w.checkRecords(v)
			w.checkRetention(v)
			w.model.checkView(v, w.load(v))
			w.view, w.serving = v, slices.DeleteFunc(append(w.serving, v), func(old *view.View) bool { return old.Number < v.Oldest })
		}
		return
	}
	w.counts["collections of files"]++
	for _, v := range w.serving {
		w.load(v)
		w.checkFeed(v)
	}
}
