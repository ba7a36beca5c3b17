package planner

import (
	"time"

	"github.com/parcelbright/tidewater/internal/net/transport"
)

const (
	// busyFor is how long a node's report of busy processors stands, unless it makes another.
	// A query node answers at least this often, even while no seal is published.
	busyFor = heatEvery
	// A role is short of processors once one node in busyShare is. A few hot nodes
	// in a large cluster are for placement and hedging to cure.
	busyShare = 4
)

// processorLoad follows which nodes of one role have no processor time to spare, as their replies say.
type processorLoad struct {
	busyAt map[transport.Addr]time.Time
}

func (p *processorLoad) note(now time.Time, node transport.Addr, busy bool) {
	if !busy {
		delete(p.busyAt, node)
		return
	}
	if p.busyAt == nil {
		p.busyAt = map[transport.Addr]time.Time{}
	}
	p.busyAt[node] = now
}

// isBusy reports whether a query node said so when it last answered.
func (q *queryNodes) isBusy(node transport.Addr) bool {
	_, busy := q.processors.busyAt[node]
	return busy
}

// saturated reports whether a role of so many nodes is short of processors.
func (p *processorLoad) saturated(now time.Time, nodes int) bool {
	busy := 0
	for _, at := range p.busyAt {
		if now.Sub(at) <= busyFor {
			busy++
		}
	}
	return busy > 0 && busy*busyShare >= nodes
}
