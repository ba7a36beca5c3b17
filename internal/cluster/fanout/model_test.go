package fanout

import (
	"cmp"
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

// This file models a large cluster on a fake clock. The gateways run the real fan-out. Query nodes are queues,
// whose costs are those of journal/performance/full-load-with-headroom.md.

// clusterShape says what is modelled.
type clusterShape struct {
	gateways, nodes int
	rate            float64       // searches a second, in all
	busy            float64       // the share of the nodes' time that they take, at five calls each
	spread          float64       // the quickest node's speed, over the slowest's
	nodeStops       time.Duration // how often each node stops for 50 to 150 ms, or zero
	lateReads       time.Duration // a gateway reads each link only so often, as when it is short of processors
	delay           time.Duration // of the network, each way, beyond the usual millisecond
	stolen          float64       // the share of the nodes that lose a third of their time, in stops of about 12 ms. The others then lose a twentieth
	kill            bool          // a node dies early on
}

const (
	modelCells, modelWorkers = 600, 3
	modelFlush               = 4 * time.Millisecond
	modelWarmUp, modelWindow = 1 * time.Second, 3 * time.Second
)

// neighbourhood is what one query asks for: some parts, and the numbers of their owners.
type neighbourhood struct {
	parts  []Part
	owners [][2]int
}

// newNeighbourhoods scatters regions in a space, and gives each to the two nearest nodes that have room.
func newNeighbourhoods(nodes int) []neighbourhood {
	const regions, queries, regionsAsked = 2000, 2000, 50
	random := rand.New(rand.NewPCG(1, uint64(nodes)))
	points := func(n int) [][5]float64 {
		all := make([][5]float64, n)
		for i := range all {
			for d := range all[i] {
				all[i][d] = random.NormFloat64()
			}
		}
		return all
	}
	nearest := func(to [5]float64, among [][5]float64, atLeast int) (order []int) {
		squares := make([]float64, len(among))
		for i := range among {
			for d, x := range among[i] {
				squares[i] += (x - to[d]) * (x - to[d])
			}
		}
		for within := 1.0; len(order) < atLeast; within *= 2 {
			order = order[:0]
			for i, square := range squares {
				if square < within {
					order = append(order, i)
				}
			}
		}
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(squares[a], squares[b]) })
		return order
	}
	homes, middles, held := points(nodes), points(regions), make([]int, nodes)
	owners := make([][2]int, regions)
	for r, middle := range middles {
		roomy := slices.DeleteFunc(nearest(middle, homes, nodes), func(n int) bool { return held[n] > 2*r/nodes*21/20+2 })
		owners[r] = [2]int(roomy)
		held[roomy[0]]++
		held[roomy[1]]++
	}
	all := make([]neighbourhood, queries)
	for q, query := range points(queries) {
		parts := make([]Part, regionsAsked)
		for rank := range modelCells {
			p, ratio := &parts[int(regionsAsked*math.Pow(random.Float64(), 2.5))], modelCells/float64(rank+1)
			p.Cells, p.Benefit = append(p.Cells, 0), p.Benefit+float32(ratio*math.Sqrt(ratio)-1)
		}
		for i, r := range nearest(query, middles, regionsAsked)[:regionsAsked] {
			if parts[i].Cells != nil {
				all[q].parts, all[q].owners = append(all[q].parts, parts[i]), append(all[q].owners, owners[r])
			}
		}
	}
	return all
}

type event struct {
	at int64
	do func()
}

type events []event

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

type clusterModel struct {
	clusterShape
	random        *rand.Rand
	now, measured int64 // the window begins at measured
	events        events
	queues        []*modelNode

	took                   []time.Duration
	calls, hedges, refused int
}

type modelNode struct {
	perCell      float64 // nanoseconds
	free         [modelWorkers]int64
	stoppedUntil int64
	dead         bool
	phase        int64
}

type modelGateway struct {
	client *Client
	peers  []*Peer
	parts  [][]Part // by neighbourhood
	phase  int64
}

// modelSearch is one search, which may take two rounds.
type modelSearch struct {
	machine
	model        *clusterModel
	gateway      *modelGateway
	parts        []Part
	began, alarm int64
	rounds       int
	sent         []*modelCall
}

type modelCall struct {
	peer      *Peer
	cancelled bool
}

func (m *clusterModel) at(when int64, do func()) { heap.Push(&m.events, event{when, do}) }

func nextMultiple(after, phase int64, period time.Duration) int64 {
	return after + int64(period) - (after+phase)%int64(period)
}

// arrival returns when a message reaches the other end. Those of one flush share a packet, and so a delay.
func (m *clusterModel) arrival(ready, phase int64, to int64) int64 {
	flush := nextMultiple(ready, phase, modelFlush)
	packet := rand.NewPCG(uint64(flush), uint64(to))
	return flush + int64(m.delay) + int64(500e3-700e3*math.Log((float64(packet.Uint64()>>11)+1)/(1<<53)))
}

func (s *modelSearch) send(number int, to Assignment) {
	m, c, at := s.model, &modelCall{peer: to.Peer}, s.model.now
	node, cells := m.queues[slices.Index(s.gateway.peers, to.Peer)], VisitCost
	for _, part := range to.Parts {
		cells += len(part.Cells)
	}
	s.sent = append(s.sent, c)
	to.Peer.asked(to.Parts, at)
	if at >= m.measured {
		m.calls++
	}
	answer := func(ready int64, err error) {
		read := m.arrival(ready, node.phase, s.gateway.phase)
		if m.lateReads > 0 {
			read = nextMultiple(read, node.phase*int64(m.lateReads/modelFlush), m.lateReads)
		}
		m.at(read, func() {
			if !c.cancelled {
				s.Client.noteOutcome(s.observe(c.peer, at), err, m.now)
				s.reply(m.now, number, nil, err)
				s.step()
			}
		})
	}
	var serve func()
	serve = func() {
		worker := slices.Index(node.free[:], slices.Min(node.free[:]))
		start := max(m.now, node.free[worker])
		switch {
		case node.dead:
			answer(m.now, failure.Unavailable)
		case m.now < node.stoppedUntil:
			m.at(node.stoppedUntil, serve)
		case start-m.now > int64(200*time.Millisecond):
			answer(m.now, failure.Overloaded)
		case !c.cancelled:
			node.free[worker] = start + int64(float64(cells)*node.perCell)
			var done func()
			done = func() {
				if m.now < node.stoppedUntil {
					m.at(node.stoppedUntil, done)
					return
				}
				answer(m.now, nil)
			}
			m.at(node.free[worker], done)
		}
	}
	m.at(m.arrival(at, s.gateway.phase, node.phase), serve)
}

func (s *modelSearch) cancel(number int) {
	s.sent[number].cancelled = true
	s.sent[number].peer.inFlight.Add(-1)
}

func (*modelSearch) awaitStore() {}

func (s *modelSearch) ask() {
	call := &Call{Client: s.gateway.client, Class: Interactive, Prune: true}
	assignments, _ := assign(s.parts, nil, true, s.model.now)
	s.sent = s.sent[:0]
	s.rounds--
	s.begin(s.model.now, call, assignments, nil)
	s.step()
}

func (s *modelSearch) step() {
	m := s.model
	if !s.over() {
		if due := s.deadline(); due != s.alarm {
			s.alarm = due
			m.at(due, func() {
				if s.alarm == due {
					s.tick(m.now)
					s.alarm = 0
					s.step()
				}
			})
		}
		return
	}
	s.alarm = 0
	if s.began >= m.measured {
		m.hedges += len(s.hedges)
	}
	switch {
	case s.err == nil && s.rounds > 0:
		s.ask()
	case s.began < m.measured:
	case s.err != nil:
		m.refused++
		m.took = append(m.took, time.Second)
	default:
		m.took = append(m.took, time.Duration(m.now-s.began))
	}
}

var neighbourhoodsOf sync.Map // by the number of nodes

func runModel(shape clusterShape, seed uint64) *clusterModel {
	m := &clusterModel{clusterShape: shape, random: rand.New(rand.NewPCG(seed, 0)), now: int64(time.Hour)}
	m.measured = m.now + int64(modelWarmUp)
	end := m.measured + int64(modelWindow)
	places, _ := neighbourhoodsOf.LoadOrStore(shape.nodes, sync.OnceValue(func() []neighbourhood { return newNeighbourhoods(shape.nodes) }))
	neighbourhoods := places.(func() []neighbourhood)()
	addrs := m.addNodes(end)
	var gateways []*modelGateway
	for range shape.gateways {
		g := &modelGateway{client: NewSimulatedClient(nil, nil), phase: m.random.Int64N(int64(modelFlush))}
		g.peers = g.client.QueryNodes.Resolve(addrs)
		for _, n := range neighbourhoods {
			parts := slices.Clone(n.parts)
			for i, owners := range n.owners {
				parts[i].Owners = []*Peer{g.peers[owners[0]], g.peers[owners[1]]}
			}
			g.parts = append(g.parts, parts)
		}
		gateways = append(gateways, g)
	}
	var arrive func()
	arrive = func() {
		g, popular := gateways[m.random.IntN(len(gateways))], math.Pow(m.random.Float64(), 2)
		s := &modelSearch{model: m, gateway: g, parts: g.parts[int(popular*float64(len(g.parts)))], began: m.now, rounds: 1}
		s.effects = s
		if m.random.IntN(10) == 0 {
			s.rounds++
		}
		s.ask()
		if m.now < end {
			m.at(m.now+int64(m.random.ExpFloat64()*1e9/shape.rate), arrive)
		}
	}
	for arrive(); len(m.events) > 0; {
		next := heap.Pop(&m.events).(event)
		m.now = max(m.now, next.at)
		next.do()
	}
	slices.Sort(m.took)
	return m
}

// addNodes makes the query nodes, and plans their faults until the end.
func (m *clusterModel) addNodes(end int64) (addrs []transport.Addr) {
	perCell := m.busy * float64(m.nodes*modelWorkers) * 1e9 / (1.1 * m.rate * (modelCells + 5*VisitCost))
	for n, rank := range m.random.Perm(m.nodes) {
		speed := (1 + (m.spread-1)*float64(rank)/float64(m.nodes-1)) * 2 / (1 + m.spread)
		node := &modelNode{perCell: perCell / speed, phase: m.random.Int64N(int64(modelFlush))}
		m.queues, addrs = append(m.queues, node), append(addrs, transport.Addr(fmt.Sprint(n)))
		for at := m.now; m.nodeStops > 0 && at < end; {
			at += int64(m.random.ExpFloat64() * float64(m.nodeStops))
			m.stop(node, at, int64(50e6+100e6*m.random.Float64()))
		}
		usualStop, usualGap := 3e6, 57e6
		if float64(n) < m.stolen*float64(m.nodes) {
			usualStop, usualGap = 12e6, 24e6
		}
		for at := m.now; m.stolen > 0 && at < end; {
			stop := int64(m.random.ExpFloat64() * usualStop)
			m.stop(node, at, stop)
			at += stop + int64(m.random.ExpFloat64()*usualGap)
		}
	}
	if m.kill {
		m.at(m.measured+int64(time.Second), func() { m.queues[0].dead = true })
	}
	return addrs
}

func (m *clusterModel) stop(node *modelNode, at, lasts int64) {
	m.at(at, func() {
		node.stoppedUntil = max(node.stoppedUntil, m.now+lasts)
		for w, free := range node.free {
			node.free[w] = max(free, m.now) + lasts
		}
	})
}

func (m *clusterModel) quantile(q float64) time.Duration {
	return m.took[int(q*float64(len(m.took)-1))]
}

func (m *clusterModel) String() string {
	ms, searches := func(q float64) float64 { return m.quantile(q).Seconds() * 1e3 }, float64(len(m.took))
	return fmt.Sprintf("%.0f/%.0f/%.0f ms, %.2f calls, %.3f hedges", ms(0.5), ms(0.99), ms(0.999), float64(m.calls)/searches, float64(m.hedges)/searches)
}

// BenchmarkModel prints the median, p99 and p99.9 of searches on three seeds. Use -benchtime 1x.
func BenchmarkModel(b *testing.B) {
	const stops = 10 * time.Second
	shapes := []struct {
		name string
		clusterShape
	}{
		{"50% busy, stops", clusterShape{busy: 0.5, spread: 2, nodeStops: stops}},
		{"50% busy, stops, delay", clusterShape{busy: 0.5, spread: 2, nodeStops: stops, delay: 3 * time.Millisecond}},
		{"65% busy", clusterShape{busy: 0.65, spread: 2}},
		{"65% busy, stops, delay", clusterShape{busy: 0.65, spread: 2, nodeStops: stops, delay: 3 * time.Millisecond}},
		{"65% busy, a kill", clusterShape{busy: 0.65, spread: 2, kill: true}},
		{"80% busy", clusterShape{busy: 0.8, spread: 2}},
		{"45% busy, stolen", clusterShape{busy: 0.45, spread: 2, delay: time.Millisecond, stolen: 0.2}},
		{"60% busy, stolen", clusterShape{busy: 0.6, spread: 2, delay: time.Millisecond, stolen: 0.2}},
		{"starved gateways", clusterShape{busy: 0.5, spread: 1, lateReads: 40 * time.Millisecond}},
	}
	results := make([][3]*clusterModel, len(shapes))
	var runs sync.WaitGroup
	for i, shape := range shapes {
		shape.gateways, shape.nodes, shape.rate = 5, 16, 25_000
		for seed := range results[i] {
			runs.Go(func() { results[i][seed] = runModel(shape.clusterShape, uint64(seed)) })
		}
	}
	runs.Wait()
	for i, shape := range shapes {
		fmt.Printf("%-26s %v\n", shape.name, results[i])
	}
}

// smallShape is quick to run, and has as many calls on each link as the full load.
func smallShape(shape clusterShape) clusterShape {
	shape.gateways, shape.nodes, shape.rate = 1, 10, 4000
	return shape
}

// Without prices, the p99 is 86 ms.
func TestSlowNodesShedWorkBeforeTheyBuildQueues(t *testing.T) {
	t.Parallel()
	m := runModel(smallShape(clusterShape{busy: 0.8, spread: 2}), 0)
	if m.quantile(0.99) > 55*time.Millisecond || m.refused > 0 {
		t.Error(m)
	}
}

func TestAStoppedNodeIsHedgedEarlyThoughCallsAreSlow(t *testing.T) {
	t.Parallel()
	m := runModel(smallShape(clusterShape{busy: 0.3, spread: 1, delay: 5 * time.Millisecond, nodeStops: 10 * time.Second}), 2)
	if m.hedges == 0 || m.quantile(0.99) > 50*time.Millisecond {
		t.Error(m)
	}
}

func TestAGatewayThatReadsLateTakesNoNodeForStopped(t *testing.T) {
	t.Parallel()
	m := runModel(smallShape(clusterShape{busy: 0.3, spread: 1, lateReads: 40 * time.Millisecond}), 0)
	if m.hedges > len(m.took)/50 {
		t.Error(m)
	}
}

func TestANodeThatIsNotAskedBecomesCheapAgain(t *testing.T) {
	var ps Tracker
	quick, slow, now := ps.of("quick"), ps.of("slow"), int64(time.Hour)
	slow.lastReply.Store(now)
	for range 1000 {
		ps.reprice(quick, time.Millisecond, now)
		ps.reprice(quick, time.Millisecond, now)
		ps.reprice(slow, 10*time.Millisecond, now)
	}
	if quick.price(now) != 1 || slow.price(now) != highestPrice || slow.price(now+int64(priceLasts)) != 1 {
		t.Errorf("the prices are %v and %v, and later %v", quick.price(now), slow.price(now), slow.price(now+int64(priceLasts)))
	}
}
