package admission

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/data/read"
)

const (
	// MaxRequestBytes is the size of the largest request.
	MaxRequestBytes = 64 << 20
	// CallBytes is what a call is charged on top of its request, for its stack and
	// its stream. It bounds the number of small calls: about 16,000 reads.
	CallBytes = 16 << 10
	// ScanBytes is the least that a scan or a delete by filter is charged. It bounds
	// their number to about a thousand, more than the query nodes will queue.
	ScanBytes = 256 << 10
	// A budget is reported as a problem for fullFor after it was last full.
	fullFor = 10 * time.Second
	// A call is reported as stalled after reportStallAfter without progress.
	reportStallAfter = 5 * time.Second
)

// Budgets divides a gateway's memory among kinds of calls, so that no flood of one kind
// can hold up another. Above all, nothing else can use the memory of deletes by key.
type Budgets struct {
	// A call begins in one of these, according to its method.
	Reads, Inserts, Deletes, Others Budget
	// Reads and deletes that may run for a long time move to these once they are parsed.
	Scans, FilterDeletes Budget
	// Results holds the rows that reads have found, and large replies until they are sent.
	Results Budget
	// These hold small replies until they are sent, according to their ReplyKind.
	replies, acknowledgements, strangers Budget
}

// NewBudgets returns empty budgets.
func NewBudgets() *Budgets {
	const usual = 4*MaxRequestBytes + reserveBytes
	return &Budgets{
		Reads:            Budget{name: "reads", maxBytes: usual},
		Inserts:          Budget{name: "inserts", maxBytes: usual},
		Deletes:          Budget{name: "deletes", maxBytes: usual},
		Others:           Budget{name: "administrative calls", maxBytes: 3 * reserveBytes},
		Scans:            Budget{name: "scans", maxBytes: usual},
		FilterDeletes:    Budget{name: "deletes by filter", maxBytes: usual},
		Results:          Budget{name: "results", maxBytes: 2*read.MaxBytes + reserveBytes, replyGrace: stallTime},
		replies:          Budget{name: "replies", maxBytes: 8192 * CallBytes, replyGrace: stallTime, graceBytes: 16384 * CallBytes},
		acknowledgements: Budget{name: "replies to writes", maxBytes: 8192 * CallBytes, replyGrace: stallTime, graceBytes: 16384 * CallBytes},
		strangers:        Budget{name: "replies to strangers", maxBytes: 256 * CallBytes},
	}
}

// All lists the budgets.
func (b *Budgets) All() []*Budget {
	return []*Budget{&b.Reads, &b.Inserts, &b.Deletes, &b.Others, &b.Scans, &b.FilterDeletes, &b.Results, &b.replies, &b.acknowledgements, &b.strangers}
}

// ExpireStalled ends the transfers that have stalled for StallTimeout, until ctx ends.
func (b *Budgets) ExpireStalled(ctx context.Context) {
	for wait.Sleep(ctx, stallTime) == nil {
		for _, budget := range b.All() {
			budget.Expire(time.Now())
		}
	}
}

// Register exports the state of each budget.
func (b *Budgets) Register(metrics prometheus.Registerer) {
	factory := promauto.With(metrics)
	for _, budget := range b.All() {
		labels := prometheus.Labels{"budget": budget.name}
		gauge := func(name, help string, value func(Usage) int64) {
			factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
				func() float64 { return float64(value(budget.Usage(time.Now().Add(-reportStallAfter)))) })
		}
		counter := func(name, help string, value func(Usage) int64) {
			factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
				func() float64 { return float64(value(budget.Usage(time.Now().Add(-reportStallAfter)))) })
		}
		gauge("tidewater_api_budget_bytes", "Memory charged to calls in flight.", func(u Usage) int64 { return u.Bytes })
		gauge("tidewater_api_stalled_calls", "Calls whose client has stopped sending the request or reading the reply.",
			func(u Usage) int64 { return int64(u.Stalled) })
		counter("tidewater_api_budget_refusals_total", "Calls refused for lack of memory.", func(u Usage) int64 { return u.Refusals })
		counter("tidewater_api_evicted_calls_total", "Calls ended because their client was too slow to send or to read.",
			func(u Usage) int64 { return u.Evictions })
	}
}

// Problems reports the budgets that are full, and the calls that have stalled.
func (b *Budgets) Problems() (problems []protocol.Problem) {
	stalled := 0
	for _, budget := range b.All() {
		u := budget.Usage(time.Now().Add(-reportStallAfter))
		stalled += u.Stalled
		if time.Since(u.lastFull) < fullFor {
			problems = append(problems, protocol.Problem{
				Kind:   "api_memory_full",
				Detail: fmt.Sprintf("the memory for %s has been full in the last %v, so calls were refused or slow ones evicted", budget.name, fullFor),
			})
		}
	}
	if stalled > 0 {
		problems = append(problems, protocol.Problem{
			Kind:   "api_calls_stalled",
			Detail: fmt.Sprintf("%d calls have waited over %v for their clients to send a request or read a reply", stalled, reportStallAfter),
		})
	}
	return problems
}

// ReplyKind says what is lost if a reply is evicted.
type ReplyKind int

// The kinds of reply.
const (
	Repeatable      ReplyKind = iota // its call has changed nothing
	Acknowledgement                  // it tells the outcome of a write, so no pile of results may evict it
	ToStranger                       // its caller has no valid token
)

// HoldReply charges a reply of some size until its client has read it.
func (b *Budgets) HoldReply(h *Hold, size int, kind ReplyKind, t Transfer) {
	switch {
	case kind == ToStranger:
		h.budget = &b.strangers
	case size > CallBytes:
		h.budget = &b.Results
	case kind == Acknowledgement:
		h.budget = &b.acknowledgements
	default:
		h.budget = &b.replies
	}
	h.reply = true
	h.force(int64(max(size, CallBytes)))
	h.Await(t)
}
