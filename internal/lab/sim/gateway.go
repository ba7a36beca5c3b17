package sim

import (
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

var (
	strong  = shardclient.Freshness{Level: shardclient.Strong}
	bounded = shardclient.Freshness{Level: shardclient.Bounded, Bound: shardclient.DefaultBound}
)

// gatewayNode runs a shardclient.Machine, and answers queries for every row.
type gatewayNode struct {
	*process
	fanOuts *fanOuts
	machine *shardclient.Machine
	known   *view.View
	pinned  []*view.View // by the reads under way, oldest first

	listedView *view.View // the last that was read
	listed     []read.Hit // its rows, in order
}

// rows gives the time at which each live row was written.
type rows map[schema.Key]hlc.Timestamp

// answer is the reply to a query.
type answer struct {
	rows            rows
	snapshot, token hlc.Timestamp
}

func newGatewayNode(w *world, number int) *gatewayNode {
	g := &gatewayNode{}
	g.process = w.newProcess(meta.GatewayRole, number, g)
	return g
}

func (g *gatewayNode) boot() {
	g.fanOuts = newFanOuts(g)
	g.known = g.view
	g.machine = shardclient.NewMachine(g.collection(), g.known.Floor, protocol.Holder(g.rand.Uint64()), g.send)
	g.wakeSoon()
}

func (g *gatewayNode) halt() { g.machine, g.pinned = nil, nil }

// stop ends the gateway cleanly.
func (g *gatewayNode) stop() {
	g.run(func() {
		g.machine.Close()
		g.kill()
	})
}

func (g *gatewayNode) learn() {
	g.known = g.view
	g.machine.SetMembers(g.collection().Shards)
	floor := g.known.Floor
	if len(g.pinned) > 0 {
		floor = min(floor, g.pinned[0].Frontier)
	}
	g.machine.NoteSealed(g.elapsed(), floor)
	for _, mirror := range g.machine.Mirrors() {
		mirror.Trim(floor)
	}
}

func (g *gatewayNode) receive(from transport.Addr, kind transport.Kind, body []byte) {
	switch kind {
	case protocol.KindFeed:
		var piece protocol.Feed
		g.decode(body, &piece)
		g.machine.Replicate(g.elapsed(), &piece)
	case protocol.KindElected:
		var elected protocol.Elected
		g.decode(body, &elected)
		g.machine.Elected(g.elapsed(), from, &elected)
	case protocol.KindVouch:
		var vouch protocol.Vouch
		g.decode(body, &vouch)
		g.counts["vouchers"]++
		g.machine.Vouch(g.elapsed(), from, &vouch)
	default:
		var reply protocol.Reply
		g.decode(body, &reply)
		g.model.checkGrant(&reply)
		g.machine.Reply(g.elapsed(), from, &reply)
	}
	g.checkLeases()
	g.step()
}

// checkLeases checks that a bounded query would miss no acknowledged delete if it came now,
// even to a paused gateway. Clients seldom hit the few milliseconds that a mistake leaves open.
func (g *gatewayNode) checkLeases() {
	if g.machine == nil {
		return
	}
	at, ok := g.machine.Peek(g.elapsed(), bounded)
	if ok {
		g.checkEpoch(bounded, g.model.fenced())
	}
	for shard, mirror := range at.Shards {
		if _, have := mirror.Bounds(); ok && have < g.model.logs[shard].takenDown {
			g.fail("promise 6: %s would answer from shard %d at %v, without an acknowledged delete at %v",
				g.addr, shard, have, g.model.logs[shard].takenDown)
		}
	}
}

func (g *gatewayNode) step() { g.wakeAt(g.machine.Step(g.elapsed())) }

// write sends one attempt at x. If the gateway dies, done is never called.
func (g *gatewayNode) write(x *write, done func(error)) {
	x.open++
	g.run(func() {
		var call *shardclient.Call
		call = g.machine.Write(g.elapsed(), x.Write, func(t hlc.Timestamp, err error) {
			if call != nil {
				x.skipped = call.Skipped()
			}
			g.note("%s: write %d: %v %v", g.addr, x.number, t, err)
			g.model.checkWrite(x, t, err)
			done(err)
		})
		g.step()
	})
}

// query sends a query. If the gateway dies, done is never called.
func (g *gatewayNode) query(want shardclient.Freshness, done func(answer, error)) {
	g.queryAfter(0, want, done)
}

// queryAfter is query, for one that spends some time on the sealed side before it asks for its snapshot.
func (g *gatewayNode) queryAfter(search time.Duration, want shardclient.Freshness, done func(answer, error)) {
	sent, fenced := g.now, g.model.fenced()
	acquire := func() {
		g.machine.Acquire(g.elapsed(), want, func(at shardclient.Snapshot, err error) {
			if err != nil {
				done(answer{}, err)
				return
			}
			g.checkEpoch(want, fenced)
			pinned := g.known
			g.pinned = append(g.pinned, pinned)
			g.later(g.upTo(5*time.Millisecond), func() {
				i := slices.Index(g.pinned, pinned)
				g.pinned = slices.Delete(g.pinned, i, i+1)
				a, err := g.read(pinned, at)
				if err == nil {
					g.model.checkAnswer(want, sent, a)
					g.fanOuts.perhapsRepeat(pinned, at)
				}
				done(a, err)
			})
		})
		g.step()
	}
	if search == 0 {
		g.run(acquire)
		return
	}
	g.run(func() {
		arrived := g.elapsed()
		g.later(search, func() {
			want.Waited = g.elapsed() - arrived
			acquire()
		})
	})
}
