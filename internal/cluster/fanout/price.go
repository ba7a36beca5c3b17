package fanout

import (
	"sync/atomic"
	"time"
)

// Machines differ in speed by two, and some hold more popular regions than others. A node that is asked for a little more than
// it can do builds a queue, for which most searches then wait. So each node has a price, which multiplies its load score. The
// price rises for as long as the node is slower than the rest, so the queue drains. A score that was merely in proportion to
// the queue would need one to persist. See journal/cluster/steering-by-price.md.

const (
	// priceStep is what a call changes a price by for each margin that it is late. A node that has a thousand calls a second from a gateway can double its price in a tenth of a second.
	priceStep = 0.003
	// highestPrice is enough to leave a node only the regions whose other owners are dear too. Twice that did no better.
	highestPrice = 4
	// A call is late if it takes leastMargin more than the median, and one part in marginShare. Less is not worth extra visits to avoid.
	leastMargin, marginShare = 2 * time.Millisecond, 4
	// A call counts for up to mostLateness margins. A host that steals time makes few calls late, but those by far.
	mostLateness = 4
	// Each call also lowers the price by leastFall steps, or by fallOverAverage times the average lateness of the last latenessCalls.
	leastFall, fallOverAverage, latenessCalls = 0.5, 1.25, 1024
	// priceLasts is how long a node that is not asked takes to become cheap again, so that it is tried.
	priceLasts = 2 * time.Second
	// fixedOne is 1 in the fixed-point numbers that are kept in atomics.
	fixedOne = 1 << 30
)

// price is 1 for a node that keeps up with the others.
func (p *Peer) price(now int64) float64 {
	surcharge := p.surcharge.Load()
	if surcharge == 0 {
		return 1
	}
	faded := min(max(float64(now-p.lastReply.Load())/float64(priceLasts), 0), 1)
	return 1 + float64(surcharge)/fixedOne*(1-faded*faded)
}

// reprice notes how long a quick call to p took, before its reply is noted. A price rises with the call's lateness, and
// falls by more than the average call's, so not every price can rise.
func (ps *Tracker) reprice(p *Peer, took time.Duration, now int64) {
	usual := ps.usualCall.get()
	ps.usualCall.add(took, 256)
	lateness := float64(took-usual) / float64(max(leastMargin, usual/marginShare))
	if lateness < 1 {
		lateness = 0
	}
	lateness = min(lateness, mostLateness)
	average := float64(ps.lateness.Load()) / fixedOne
	ps.lateness.Store(int64((average + (lateness-average)/latenessCalls) * fixedOne))
	price := p.price(now) * (1 + priceStep*(lateness-max(leastFall, fallOverAverage*average)))
	p.surcharge.Store(int64((min(max(price, 1), highestPrice) - 1) * fixedOne))
}

// runningMedian follows the median of some durations. An update that loses a race does not matter.
type runningMedian struct{ value atomic.Int64 }

func (m *runningMedian) get() time.Duration { return time.Duration(m.value.Load()) }

// add moves the median towards a sample, by one part in so many. The first sample sets it.
func (m *runningMedian) add(sample time.Duration, parts time.Duration) {
	median := m.get()
	step := median/parts + 1
	if median == 0 {
		step = sample
	}
	m.value.Store(int64(min(max(sample, median-step), median+step)))
}
