package checker

import (
	"fmt"
	"slices"
	"time"
)

// Service is one of the things whose gaps are measured.
type Service int

// The services.
const (
	StrongQueries Service = iota
	BoundedQueries
	Inserts
	Deletes
	services
)

func (s Service) String() string {
	return [...]string{"strong queries", "bounded queries", "inserts", "deletes"}[s]
}

// recoveryLimits are promise 9's. Bounded queries "carry on", which is taken to
// mean that none fails, and that they never wait as long as a second.
var recoveryLimits = [services]time.Duration{1500 * time.Millisecond, time.Second, 1500 * time.Millisecond, 3 * time.Second}

// Gap describes how one service fared.
type Gap struct {
	// Longest is the most time from sending a probe until it, or a later one
	// through the same gateway, succeeded. Every write probe spans all shards.
	Longest time.Duration
	Failed  int
	Error   string // of one that failed
}

// Gaps holds a Gap for each Service.
type Gaps [services]Gap

// Widen makes g the worse of itself and other.
func (g *Gaps) Widen(other Gaps) {
	for s := range g {
		g[s].Longest = max(g[s].Longest, other[s].Longest)
		g[s].Failed += other[s].Failed
	}
}

type probe struct {
	*Call
	service Service
	wait    time.Duration
}

type probes []probe

// newProbes works out how long each probe waited. The calls are in the order sent.
func newProbes(calls []*Call, end time.Duration) (all probes) {
	type line struct {
		service Service
		gateway int
	}
	resumed := map[line]time.Duration{}
	for _, c := range slices.Backward(calls) {
		if !c.Probe {
			continue
		}
		l := line{c.service(), c.Gateway}
		if resumed[l] == 0 {
			resumed[l] = end
		}
		if c.Outcome == OK {
			resumed[l] = min(resumed[l], c.Returned)
		}
		all = append(all, probe{c, l.service, resumed[l] - c.Sent})
	}
	return all
}

func (c *Call) service() Service {
	switch {
	case c.Kind == Insert:
		return Inserts
	case c.Kind == Delete:
		return Deletes
	case c.Level == Strong:
		return StrongQueries
	}
	return BoundedQueries
}

// gaps sums up the probes sent in a period through the gateways that count.
func (all probes) gaps(from, to time.Duration, counts func(gateway int) bool) (gaps Gaps) {
	for _, p := range all {
		if p.Sent < from || p.Sent > to || !counts(p.Gateway) {
			continue
		}
		gaps[p.service].add(p)
	}
	return gaps
}

// noticeable is the least wait that is listed as a stall.
const noticeable = 300 * time.Millisecond

// Stall is a time when probes through one gateway failed or waited. A reader who
// caused the faults can match them up by the clock.
type Stall struct {
	At      time.Time
	Gateway int
	Gaps    Gaps
}

func (all probes) stalls(start time.Time) (stalls []Stall) {
	type latest struct {
		index int
		until time.Duration
	}
	open := map[int]latest{} // by gateway
	for _, p := range slices.Backward(all) {
		if p.wait < noticeable && p.Outcome == OK {
			continue
		}
		l, ok := open[p.Gateway]
		if !ok || p.Sent > l.until {
			l.index, stalls = len(stalls), append(stalls, Stall{At: start.Add(p.Sent), Gateway: p.Gateway})
		}
		open[p.Gateway] = latest{l.index, max(l.until, p.Sent+p.wait+time.Second)}
		stalls[l.index].Gaps[p.service].add(p)
	}
	return stalls
}

func (g *Gap) add(p probe) {
	g.Longest = max(g.Longest, p.wait)
	if p.Outcome != OK {
		g.Failed++
		g.Error = p.Error
	}
}

func (f *findings) checkRecovery(fault Fault, gaps Gaps) {
	for s, g := range gaps {
		if fault.Single && (g.Longest > recoveryLimits[s] || Service(s) == BoundedQueries && g.Failed > 0) {
			f.violations = append(f.violations, Violation{Recovery, fault.From, fmt.Sprintf(
				"%q at %.3fs stopped %v for %v (the limit is %v), and %d failed %s",
				fault.Name, fault.From.Seconds(), Service(s), g.Longest.Round(time.Millisecond), recoveryLimits[s], g.Failed, g.Error)})
		}
	}
}

// checkWaits holds each query to the same limits. A gap ends when any later probe
// succeeds, so it does not show the few queries that are stuck on one node.
func (f *findings) checkWaits(fault Fault, calls []*Call) {
	for _, c := range calls {
		covered := c.isRead() && !c.Audit && (c.Level == Strong || c.Level == Bounded && c.Bound == 0)
		during := fault.Single && c.Sent >= fault.From && c.Sent <= fault.Healed && !slices.Contains(fault.Gateways, c.Gateway)
		if limit := recoveryLimits[c.service()]; covered && during && c.Returned-c.Sent > limit {
			f.report(Recovery, c, "waited longer than %v during %q", limit, fault.Name)
		}
	}
}
