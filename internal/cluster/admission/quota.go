package admission

import (
	"math"
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
)

const (
	// quotaBurst is how much of an unused quota is saved up, as in Milvus.
	quotaBurst = time.Second
	// demandMemory is the time constant of a demand's moving average. It spans several exchanges.
	demandMemory = time.Second
)

// Limit is a quota's rate a second over the whole cluster. A zero rate limits nothing.
type Limit struct {
	Key  protocol.QuotaKey
	Rate float64
}

// Quotas has one gateway's token bucket for each limit. A bucket fills at whatever the other gateways' clients leave of
// the rate, and at no less than its proportion of the demand. So a client gets the whole quota however it spreads its calls.
// A call passes unless a bucket is empty, and may leave it in debt, so no batch is too large. The zero value is ready to use.
type Quotas struct {
	mu        sync.Mutex // guards the fields below
	buckets   map[protocol.QuotaKey]*bucket
	elsewhere map[protocol.QuotaKey]float64 // the other gateways' demands
	heard     time.Time                     // when those came
}

type bucket struct {
	tokens float64
	demand float64 // units a second, as of asked
	asked  time.Time
}

func (b *bucket) demandAt(now time.Time) float64 {
	return b.demand * math.Exp(-max(now.Sub(b.asked), 0).Seconds()/demandMemory.Seconds())
}

// Take charges an amount to every limit, or to none. It returns the index of a limit that refuses it, or -1.
func (q *Quotas) Take(limits []Limit, amount float64, now time.Time) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i, limit := range limits {
		if limit.Rate > 0 && q.ask(limit, amount, now).tokens <= 0 {
			return i // The later limits are not asked, so a user who is over its own quota takes none of a collection's.
		}
	}
	q.add(limits, -amount)
	return -1
}

// Refund undoes a Take.
func (q *Quotas) Refund(limits []Limit, amount float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.add(limits, amount)
}

func (q *Quotas) add(limits []Limit, tokens float64) {
	for _, limit := range limits {
		if b := q.buckets[limit.Key]; b != nil && limit.Rate > 0 {
			b.tokens += tokens
		}
	}
}

// ask adds to a bucket's demand, and fills it for the time that has passed.
func (q *Quotas) ask(limit Limit, amount float64, now time.Time) *bucket {
	b := q.buckets[limit.Key]
	if b == nil {
		if q.buckets == nil {
			q.buckets = map[protocol.QuotaKey]*bucket{}
		}
		b = &bucket{asked: now.Add(-quotaBurst)}
		q.buckets[limit.Key] = b
	}
	b.demand = b.demandAt(now) + amount/demandMemory.Seconds()
	rate := limit.Rate
	if others := q.elsewhere[limit.Key]; others > 0 && now.Sub(q.heard) < newsLife {
		rate = max(rate-others, rate*b.demand/(b.demand+others))
	}
	if now.After(b.asked) { // Callers read the clock before they take the lock.
		b.tokens = min(b.tokens+rate*now.Sub(b.asked).Seconds(), rate*quotaBurst.Seconds())
		b.asked = now
	}
	return b
}

// Demand returns this gateway's demands, and forgets the idle buckets, debts and all.
func (q *Quotas) Demand(now time.Time) (rates []protocol.QuotaDemand) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for key, b := range q.buckets {
		if now.Sub(b.asked) > forgetAfter {
			delete(q.buckets, key)
		} else {
			rates = append(rates, protocol.QuotaDemand{Key: key, Rate: b.demandAt(now)})
		}
	}
	return rates
}

// Hear takes the other gateways' demands.
func (q *Quotas) Hear(rates []protocol.QuotaDemand, now time.Time) {
	elsewhere := make(map[protocol.QuotaKey]float64, len(rates))
	for _, d := range rates {
		elsewhere[d.Key] = d.Rate
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.elsewhere, q.heard = elsewhere, now
}
