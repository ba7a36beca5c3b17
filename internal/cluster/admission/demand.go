package admission

import (
	"sync"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// ExchangeEvery is how often a gateway that has several callers, or a quota, exchanges its demand for the others'.
	ExchangeEvery = 250 * time.Millisecond
	// reportLife lets a gateway miss three exchanges before its share goes to the others.
	reportLife = 4 * ExchangeEvery
	// newsLife is how long a gateway goes by the others' last known demand. It outlasts etcd's noticing that the pool's gateway has died.
	newsLife = 15 * time.Second
	// forgetAfter is how long a gateway keeps an idle quota or caller, and so goes on exchanging. Work that resumes sooner is informed at once.
	forgetAfter = time.Minute
)

// DemandPool adds up the gateways' demands. The zero value is ready to use.
type DemandPool struct {
	mu      sync.Mutex // guards reports
	reports map[transport.Addr]datedDemand
}

type datedDemand struct {
	protocol.Demand
	at time.Time
}

// Exchange records one gateway's demand, and returns that of all the others.
func (p *DemandPool) Exchange(report protocol.DemandReport, now time.Time) (others protocol.Demand) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reports == nil {
		p.reports = map[transport.Addr]datedDemand{}
	}
	p.reports[report.From] = datedDemand{report.Demand, now}
	rates, callers := map[protocol.QuotaKey]float64{}, map[string]protocol.ActiveCaller{}
	for from, r := range p.reports {
		if now.Sub(r.at) > reportLife {
			delete(p.reports, from)
			continue
		}
		if from == report.From {
			continue
		}
		for _, d := range r.Rates {
			rates[d.Key] += d.Rate
		}
		for _, c := range r.Callers {
			addCaller(callers, c)
		}
	}
	for key, rate := range rates {
		others.Rates = append(others.Rates, protocol.QuotaDemand{Key: key, Rate: rate})
	}
	for _, c := range callers {
		others.Callers = append(others.Callers, c)
	}
	return others
}

func addCaller(callers map[string]protocol.ActiveCaller, c protocol.ActiveCaller) {
	known := callers[c.Name]
	callers[c.Name] = protocol.ActiveCaller{Name: c.Name, Weight: max(c.Weight, known.Weight), Interactive: c.Interactive || known.Interactive}
}
