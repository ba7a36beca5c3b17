package transport

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// gatewayModel gives a node's pressure the calls of some clients, tick by tick.
type gatewayModel struct {
	Network
	now    time.Duration
	random *rand.Rand
	// The share of the searches that meet a stall of 45 ms.
	stalled float64
}

func newGatewayModel() *gatewayModel {
	g := &gatewayModel{random: rand.New(rand.NewPCG(58, 3))}
	g.pressure.sample = func() float64 { return 0 }
	g.pressure.tick()
	return g
}

// run returns the shares of a span for which the node batched, and asked its peers to. The clients call at two rates, without batching and with.
func (g *gatewayModel) run(span time.Duration, clients int, prompt, batched float64) (batching, asking float64) {
	ticks := int(span / pulseTick)
	for range ticks {
		calls := prompt * pulseTick.Seconds()
		if g.Slack() == 0 {
			calls = batched * pulseTick.Seconds()
			batching++
		}
		for range int(calls + math.Sqrt(calls)*g.random.NormFloat64()) {
			g.NoteClientCall(clients)
			took := time.Millisecond + time.Duration((1-g.Slack())*float64(15*time.Millisecond))
			if g.random.Float64() < g.stalled {
				took += 45 * time.Millisecond
			}
			g.NoteSearch(took)
		}
		g.now += pulseTick
		if g.pressure.weighClients(g.now) == askedByGateway {
			asking++
		}
		g.pressure.tick()
	}
	return batching / float64(ticks), asking / float64(ticks)
}

func TestAGatewayBatchesOnlyForClientsThatCallNoLessOftenForIt(t *testing.T) {
	for name, c := range map[string]struct {
		clients         int
		prompt, batched float64
		least, most     float64
	}{
		"an open loop":          {10, 2000, 2000, 0.95, 1},
		"a slow open loop":      {10, 1200, 1200, 0.85, 1},
		"a light load":          {10, 600, 600, 0, 0},
		"a lone client":         {1, 1500, 1400, 0, 0},
		"eight in closed loops": {8, 6000, 1200, 0, 0.02},
		"many in closed loops":  {64, 12000, 8000, 0, 0.02},
	} {
		batching, asking := newGatewayModel().run(10*time.Minute, c.clients, c.prompt, c.batched)
		if batching < c.least || batching > c.most || asking < c.least || asking > 0 && c.least == 0 {
			t.Errorf("%s: it batched for %.3f of the time, and asked its peers to for %.3f", name, batching, asking)
		}
	}
}

func TestBatchingEndsWhenTheClientsChange(t *testing.T) {
	for name, c := range map[string]struct {
		clients         int
		prompt, batched float64
		within          time.Duration
	}{
		"a lone client": {1, 1200, 900, pulseTick},
		"a few clients": {4, 3000, 500, time.Second},
		"closed loops":  {32, 12000, 4000, (mostGapTicks + trialTicks) * pulseTick},
	} {
		g := newGatewayModel()
		g.run(time.Minute, 10, 2000, 2000)
		if g.Slack() != 0 {
			t.Fatal("it does not batch for an open loop")
		}
		g.run(c.within, c.clients, c.prompt, c.batched)
		if batching, _ := g.run(time.Minute, c.clients, c.prompt, c.batched); batching > 0.04 {
			t.Errorf("%s: after %v it still batches for %.2f of the time", name, c.within, batching)
		}
	}
}

func TestAGatewayDoesNotBatchWhileItsTailIsLong(t *testing.T) {
	g := newGatewayModel()
	for _, c := range []struct{ stalled, least, most float64 }{{0.0005, 0.9, 1}, {0.01, 0, 0}, {0, 0.9, 1}} {
		g.stalled = c.stalled
		g.run(time.Minute, 10, 2000, 2000)
		if batching, _ := g.run(time.Minute, 10, 2000, 2000); batching < c.least || batching > c.most {
			t.Errorf("with %v of its searches slow, it batched for %.2f of the time", c.stalled, batching)
		}
	}
}

func TestAnAskToBatchIsPassedOnOnceAndLapses(t *testing.T) {
	replica, leader, gateway := unstartedConn(t), unstartedConn(t), unstartedConn(t)
	send := func(from, to *conn, ask batchAsk) batchAsk {
		to.network.pressure.sample = func() float64 { return 0 }
		from.sent.Store(batchableRequests)
		from.passOnAsk(ask)
		if sent := from.takeQueue(nil); len(sent) > 0 {
			report, _ := cutFrame(sent)
			to.dispatch(report)
		}
		defer to.network.pressure.tick()
		return to.network.pressure.weighClients(0)
	}
	last := send(replica, leader, send(gateway, replica, askedByGateway))
	if replica.network.Slack() != 0 || leader.network.Slack() != 0 || last != 0 {
		t.Errorf("the replica has slack %v, and the leader %v, which passes on %d", replica.network.Slack(), leader.network.Slack(), last)
	}
	for range 3 {
		send(replica, leader, send(gateway, replica, 0))
	}
	if replica.network.Slack() != 1 || leader.network.Slack() != 1 {
		t.Error("they batch when nobody asks")
	}
}
