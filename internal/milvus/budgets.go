package milvus

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelbright/tidewater/internal/protocol"
	"github.com/parcelbright/tidewater/internal/read"
	"github.com/parcelbright/tidewater/internal/wait"
)

const (
	// A budget is reported as a problem for fullFor after it was last full.
	fullFor = 10 * time.Second
	// A call is reported as stalled after reportStallAfter without progress.
	reportStallAfter = 5 * time.Second
)

// budgets divides a gateway's memory among kinds of calls, so that no flood of one kind
// can hold up another. Above all, nothing else can use the memory of deletes by key.
type budgets struct {
	// A call begins in one of these, according to its method.
	reads, inserts, deletes, others budget
	// Reads and deletes that may run for a long time move to these once they are parsed.
	scans, filterDeletes budget
	// results holds the rows that reads have found, and large replies until they are sent.
	results budget
	// replies holds small replies until they are sent, and strangers those to callers
	// with no valid token.
	replies, strangers budget
}

func newBudgets() *budgets {
	const usual = 4*maxRequest + reserveBytes
	return &budgets{
		reads:         budget{name: "reads", maxBytes: usual},
		inserts:       budget{name: "inserts", maxBytes: usual},
		deletes:       budget{name: "deletes", maxBytes: usual},
		others:        budget{name: "administrative calls", maxBytes: 3 * reserveBytes},
		scans:         budget{name: "scans", maxBytes: usual},
		filterDeletes: budget{name: "deletes by filter", maxBytes: usual},
		results:       budget{name: "results", maxBytes: 2*read.MaxBytes + reserveBytes, replyGrace: stallTime},
		replies:       budget{name: "replies", maxBytes: 8192 * callBytes, replyGrace: stallTime},
		strangers:     budget{name: "replies to strangers", maxBytes: 256 * callBytes},
	}
}

func (b *budgets) all() []*budget {
	return []*budget{&b.reads, &b.inserts, &b.deletes, &b.others, &b.scans, &b.filterDeletes, &b.results, &b.replies, &b.strangers}
}

// expireStalled ends the transfers that have stalled for stallTimeout, until ctx ends.
func (b *budgets) expireStalled(ctx context.Context) {
	for wait.Sleep(ctx, stallTime) == nil {
		for _, budget := range b.all() {
			budget.expire(time.Now())
		}
	}
}

func (b *budget) usageNow() usage { return b.usage(time.Now().Add(-reportStallAfter)) }

func (b *budgets) register(metrics prometheus.Registerer) {
	factory := promauto.With(metrics)
	for _, budget := range b.all() {
		labels := prometheus.Labels{"budget": budget.name}
		gauge := func(name, help string, value func(usage) int64) {
			factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: labels},
				func() float64 { return float64(value(budget.usageNow())) })
		}
		counter := func(name, help string, value func(usage) int64) {
			factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels},
				func() float64 { return float64(value(budget.usageNow())) })
		}
		gauge("tidewater_api_budget_bytes", "Memory charged to calls in flight.", func(u usage) int64 { return u.bytes })
		gauge("tidewater_api_stalled_calls", "Calls whose client has stopped sending the request or reading the reply.",
			func(u usage) int64 { return int64(u.stalled) })
		counter("tidewater_api_budget_refusals_total", "Calls refused for lack of memory.", func(u usage) int64 { return u.refusals })
		counter("tidewater_api_evicted_calls_total", "Calls ended because their client was too slow to send or to read.",
			func(u usage) int64 { return u.evictions })
	}
}

func (b *budgets) problems() (problems []protocol.Problem) {
	stalled := 0
	for _, budget := range b.all() {
		u := budget.usageNow()
		stalled += u.stalled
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
