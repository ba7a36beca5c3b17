package fanout

import (
	"slices"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

// quietGateway makes one call at a time on a fake clock, so it has no other replies to judge a node by.
// Each of three parts has two of three owners.
type quietGateway struct {
	machine
	client *Client
	peers  []*Peer
	parts  []Part
	now    int64
	takes  func(*Peer) time.Duration
	out    []simulatedCall
	hedged int
}

func newQuietGateway() *quietGateway {
	g := &quietGateway{now: int64(time.Hour)}
	g.effects, g.client = g, NewSimulatedClient(nil, nil)
	g.peers = g.client.QueryNodes.Resolve([]transport.Addr{"a", "b", "c"})
	for i, peer := range g.peers {
		peer.lastReply.Store(g.now)
		g.parts = append(g.parts, Part{Owners: []*Peer{peer, g.peers[(i+1)%3]}})
	}
	return g
}

func (g *quietGateway) send(number int, to Assignment) {
	to.Peer.asked(to.Parts, g.now)
	g.out = append(g.out, simulatedCall{outcome{number: number}, to.Peer, g.now + int64(g.takes(to.Peer))})
}

func (g *quietGateway) cancel(number int) {
	i := slices.IndexFunc(g.out, func(c simulatedCall) bool { return c.number == number })
	g.out[i].peer.inFlight.Add(-1)
	g.out = slices.Delete(g.out, i, i+1)
}

func (*quietGateway) awaitStore() {}

// ask returns how long a call takes. With no assignments it chooses its own.
func (g *quietGateway) ask(t *testing.T, assignments ...Assignment) time.Duration {
	if assignments == nil {
		assignments, _ = assign(g.parts, nil, false, g.now)
	}
	began := g.now
	g.begin(g.now, &Call{Client: g.client, Class: Interactive}, assignments, nil)
	for !g.over() {
		g.now = g.deadline()
		for _, c := range g.out {
			g.now = min(g.now, c.due)
		}
		i := slices.IndexFunc(g.out, func(c simulatedCall) bool { return c.due == g.now })
		if i < 0 {
			g.tick(g.now)
			continue
		}
		c := g.out[i]
		g.out = slices.Delete(g.out, i, i+1)
		g.client.QueryNodes.ended(c.peer, nil, g.now)
		g.reply(g.now, c.number, nil, nil)
	}
	must(t, g.err)
	g.hedged += len(g.hedges)
	return time.Duration(g.now - began)
}

const usualCall = 2 * time.Millisecond

// stopFirst stops the first node, and returns an assignment for it.
func (g *quietGateway) stopFirst() Assignment {
	g.client.hedges.earn(callsPerHedge * hedgeBurst)
	g.takes = func(p *Peer) time.Duration {
		if p == g.peers[0] {
			return time.Hour
		}
		return usualCall
	}
	return Assignment{g.peers[0], g.parts[:1]}
}

// Bug 1580: the hedge won before the node was blamed, so every round of every search lost a hedge delay.
func TestAQuietGatewayPassesOverANodeThatLostAHedgeInSilence(t *testing.T) {
	g := newQuietGateway()
	if took := g.ask(t, g.stopFirst()); took != Interactive.HedgeAfter+usualCall {
		t.Errorf("the first call took %v", took)
	}
	var took []time.Duration
	for range 10 {
		took = append(took, g.ask(t))
	}
	if slices.Max(took) != usualCall {
		t.Errorf("the next calls took %v", took)
	}
	if g.peers[0].suspected(g.now + int64(mostSuspicion)) {
		t.Error("the node is never tried again")
	}
}

// Bug 1580: such a call was hedged only after three delays.
func TestAStoppedNodeIsHedgedOnTimeThoughItsBackupIsSuspected(t *testing.T) {
	g := newQuietGateway()
	g.peers[1].slowLink.Store(true)
	if took := g.ask(t, g.stopFirst()); took != Interactive.HedgeAfter+usualCall {
		t.Errorf("the call took %v", took)
	}
}

func TestAQuietGatewayKeepsToItsBudgetWhenEveryNodeIsLate(t *testing.T) {
	const searches = 1000
	g := newQuietGateway()
	g.takes = func(*Peer) time.Duration { return 5 * Interactive.HedgeAfter / 2 }
	for range searches {
		g.ask(t)
	}
	// A search makes two calls, and the calls of hedges earn a little too.
	if most := 2 * searches / callsPerHedge * 6 / 5; g.hedged == 0 || g.hedged > most {
		t.Errorf("%d searches made %d hedges, want at most %d", searches, g.hedged, most)
	}
}
