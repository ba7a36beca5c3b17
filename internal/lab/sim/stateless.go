package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/readreplica"
	"github.com/parcelbright/tidewater/internal/cluster/replicarpc"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
	"github.com/parcelbright/tidewater/internal/data/read"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/growing"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The events that a run with stateless gateways counts.
const (
	copiesInDoubt  = "writes forwarded again while a copy was in doubt"
	copiesResent   = "copies that a replica would not start"
	ticketsRefused = "tickets refused"
	ticketsUsed    = "reads finished with a ticket"
	finishesHedged = "reads hedged on a second replica"
)

// door is a gateway of either kind. If it dies, done is never called.
type door interface {
	write(x *write, done func(error))
	query(want shardclient.Freshness, done func(answer, error))
	node() *process
}

func (p *process) node() *process { return p }

// statelessNode is a gateway that follows no log. The gatewayNodes are its read replicas.
//
// What it sends, what the replicas make of that, and what the client is told are the production code. Its choice of
// replica is far more reckless than a real gateway's, since no answer may depend on that.
type statelessNode struct {
	*process
	idle
	known   *view.View
	remotes map[*gatewayNode]*shardclient.Remote

	suspensions *shardclient.Suspensions
	// A story sets these. It then asks only that replica, and takes that long between a snapshot and its use.
	only       *gatewayNode
	searchTime time.Duration
}

func (w *world) addStateless() *statelessNode {
	g := &statelessNode{}
	g.process = w.newProcess("stateless", len(w.stateless)+1, g)
	w.stateless, w.doors = append(w.stateless, g), append(w.doors, g)
	g.start()
	return g
}

func (g *statelessNode) boot() {
	g.suspensions = &shardclient.Suspensions{}
	g.remotes = map[*gatewayNode]*shardclient.Remote{}
	for _, r := range g.gateways {
		g.remotes[r] = &shardclient.Remote{}
	}
	g.pollReplicas()
}

func (g *statelessNode) ticketClock() time.Duration {
	return g.suspensions.WithSuspensions(g.elapsed())
}

func (g *statelessNode) learn() { g.known = g.view }

func (g *statelessNode) pollReplicas() {
	for _, r := range g.gateways {
		var status shardclient.Status
		asked := g.elapsed()
		g.call(r, &status, func(reply func(codec.Encoder, error)) { reply(new(r.machine.Status(r.elapsed())), nil) },
			func(error) { g.remotes[r].Hear(asked, g.elapsed(), status) })
	}
	g.later(250*time.Millisecond, g.pollReplicas)
}

// call runs serve on a replica, decodes its reply into answer, and calls done. Either message may be lost.
func (g *statelessNode) call(r *gatewayNode, answer codec.Decoder, serve func(reply func(codec.Encoder, error)), done func(error)) {
	life := g.life
	g.carry(r.process, transport.Fast, func() {
		serve(func(m codec.Encoder, err error) {
			var body []byte
			if err == nil {
				body = codec.Marshal(m)
			}
			r.carry(g.process, transport.Fast, func() {
				if g.life != life {
					return
				}
				if err == nil {
					g.decode(body, answer)
				}
				done(err)
			})
		})
		r.step()
	})
}

func (g *statelessNode) choose() *gatewayNode {
	if g.only != nil {
		return g.only
	}
	return pick(g.world, g.gateways...)
}

// impatience returns how long to wait for a replica before turning to another.
func (g *statelessNode) impatience() time.Duration {
	if g.only != nil {
		return 500 * time.Millisecond
	}
	return g.upTo(pick(g.world, 20*time.Millisecond, 500*time.Millisecond, 3*time.Second))
}

var errNoReply = failure.Unavailable.Errorf("no replica has answered")

func (g *statelessNode) write(x *write, done func(error)) {
	x.open++
	g.run(func() {
		var name [16]byte
		binary.LittleEndian.PutUint64(name[8:], g.rand.Uint64())
		f, copies, ended := shardclient.Forward(g.elapsed(), x.Write, name), 0, false
		end := func(o shardclient.Outcome) {
			if ended {
				return
			}
			ended = true
			if o.Err != nil {
				o.Err = f.GiveUp(o.Err)
			}
			x.skipped = o.Skipped
			g.note("%s: write %d: %v %v", g.addr, x.number, o.Time(o.Err), o.Err)
			g.model.checkWrite(x, o.Time(o.Err), o.Err)
			done(o.Err)
		}
		var send func()
		send = func() {
			copies++
			r, number, asked := g.choose(), copies, g.elapsed()
			resend := func() {
				if !ended && number == copies && g.elapsed() < f.LastCopy() {
					send()
				}
			}
			var sent shardclient.Forwarded
			var outcome shardclient.Outcome
			g.decode(codec.Marshal(f.Copy(g.remotes[r], g.suspensions)), &sent)
			g.call(r, &outcome, func(reply func(codec.Encoder, error)) { r.serveWrite(&sent, reply) }, func(error) {
				g.remotes[r].Hear(asked, g.elapsed(), outcome.Status)
				switch {
				case number != copies: // A real gateway has cancelled that call.
				case outcome.Err != nil && f.Failed(outcome.Err):
					g.counts[copiesResent]++
					g.later(20*time.Millisecond, resend)
				default:
					end(outcome)
				}
			})
			g.later(g.impatience(), func() {
				if !ended && number == copies {
					g.counts[copiesInDoubt]++
				}
				resend()
			})
		}
		send()
		g.later(f.Deadline()-g.elapsed(), func() { end(shardclient.Outcome{Err: errNoReply}) })
	})
}

func (g *gatewayNode) serveWrite(w *shardclient.Forwarded, reply func(codec.Encoder, error)) {
	var call *shardclient.Call
	call = g.machine.WriteForwarded(g.elapsed(), w, func(_ hlc.Timestamp, err error) {
		g.later(1, func() { reply(new(g.machine.Outcome(g.elapsed(), call, err)), nil) })
	})
}

// query either has a replica obtain the snapshot as it finishes the read, or asks for a ticket first.
func (g *statelessNode) query(want shardclient.Freshness, done func(answer, error)) {
	sent, fenced := g.now, g.model.fenced()
	g.run(func() {
		v, ended := g.known, false
		end := func(a answer, err error) {
			if ended {
				return
			}
			ended = true
			if err == nil {
				g.model.checkAnswer(want, sent, a)
			}
			done(a, err)
		}
		finish := func(r *gatewayNode, at shardclient.Snapshot, reads []readreplica.Read, then func(shardclient.Snapshot, *replicarpc.Finished)) {
			var m replicarpc.Finish
			var finished replicarpc.Finished
			asked, id := g.ticketClock(), readreplica.ViewID{Stamp: v.Stamp, Frontier: v.Frontier}
			g.decode(codec.Marshal(&replicarpc.Finish{Ticket: at.Ticket(), Freshness: want, View: id, Reads: reads}), &m)
			g.call(r, &finished, func(reply func(codec.Encoder, error)) { r.serveFinish(&m, fenced, reply) }, func(err error) {
				if err != nil {
					end(answer{}, err)
					return
				}
				if !at.Taken() {
					at = finished.Ticket.Snapshot(asked)
				}
				then(at, &finished)
			})
		}
		list := g.gateways[0].list(v)
		list.Sealed = []read.Result{{Hits: slices.Clone(list.Sealed[0].Hits)}}
		list.Request.Limit, list.Asked.Limit = read.MaxLimit, read.MaxLimit // More keys may be written before it is answered.
		reads := []readreplica.Read{list}
		conclude := func(at shardclient.Snapshot, finished *replicarpc.Finished) {
			listed := finished.Outcomes[0]
			replicarpc.RestoreRows(listed.Hits, list.Sealed)
			end(g.answerOf(v, finished.Time, listed), cmp.Or(listed.Err, at.Check(g.ticketClock())))
		}
		g.later(4*time.Second+g.searchTime, func() { end(answer{}, errNoReply) })
		r := g.choose()
		if g.searchTime == 0 && (g.only != nil || g.chance(0.5)) {
			finish(r, shardclient.Snapshot{}, reads, conclude)
			g.later(g.impatience(), func() {
				if !ended {
					g.counts[finishesHedged]++
					finish(g.choose(), shardclient.Snapshot{}, reads, conclude)
				}
			})
			return
		}
		finish(r, shardclient.Snapshot{}, nil, func(at shardclient.Snapshot, _ *replicarpc.Finished) {
			g.later(cmp.Or(g.searchTime, g.upTo(pick(g.world, time.Millisecond, 20*time.Millisecond, time.Second))), func() {
				if g.only != nil || g.chance(0.2) {
					r = g.choose()
				}
				finish(r, at, reads, conclude)
			})
		})
	})
}

func (g *gatewayNode) serveFinish(m *replicarpc.Finish, fenced catalog.Epoch, reply func(codec.Encoder, error)) {
	finish := func(at shardclient.Snapshot, err error) {
		if err != nil {
			reply(nil, err)
			return
		}
		g.checkEpoch(m.Freshness, fenced)
		g.later(g.upTo(time.Millisecond), func() { // A pause may fall between the check of the leases and the read.
			request := readreplica.Request{At: at, View: m.View, Reads: m.Reads}
			finished, err := new(readreplica.Host).Attach(machineLogs{g.machine}).Finish(context.Background(), &request, nil)
			reply(&replicarpc.Finished{Ticket: at.Ticket(), Time: finished.Time, Outcomes: finished.Outcomes}, err)
		})
	}
	if m.Ticket.Issuer == 0 {
		g.machine.Acquire(g.elapsed(), m.Freshness, finish)
		return
	}
	at, err := g.machine.Redeem(m.Ticket)
	if err != nil {
		g.counts[ticketsRefused]++
	} else {
		g.counts[ticketsUsed]++
	}
	finish(at, err)
}

// checkAge checks that an insert whose age is guarded does not undo a delete that was sent well after it.
func (m *model) checkAge(x *write, c *growing.Change) {
	overtook := func(v version) bool { return v.deleted && v.write.made > x.made+3*protocol.RaceWindow/2 }
	for _, key := range c.Rows.Keys {
		if x.Age != 0 && slices.ContainsFunc(m.versions[key], overtook) {
			m.w.fail("promise 11: write %d was delayed, and has brought back key %v", x.number, key)
		}
	}
}
