package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"
)

// findings is what part of a check has found.
type findings struct {
	violations []Violation
	sought     int     // searches that promise 8 covers
	missed     []*Call // those of them that did not find their row
}

func (f *findings) report(broken Promises, c *Call, format string, args ...any) {
	f.violations = append(f.violations, Violation{broken, c.Returned, c.String() + " " + fmt.Sprintf(format, args...)})
}

// Check judges a history.
func Check(h *History) *Report {
	calls := slices.Clone(h.Calls)
	slices.SortStableFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Sent, b.Sent) })
	f := checkReads(calls)
	f.checkSnapshots(calls)
	f.checkFreshness()
	r := &Report{Outcomes: map[Outcome]int{}, Sought: f.sought, Missed: len(f.missed), Gateways: h.Gateways}
	for _, c := range calls {
		if c.Origin != nil {
			r.Foreign++
			continue
		}
		r.Outcomes[c.Outcome]++
		r.Varieties.count(c)
	}
	probes := newProbes(calls, h.End)
	r.Stalls = probes.stalls(h.Start)
	for gateway := range h.Gateways {
		r.Gaps = append(r.Gaps, probes.gaps(0, h.End, func(g int) bool { return g == gateway }))
	}
	for _, fault := range h.Faults {
		f.blameDisk(fault)
	}
	for _, fault := range h.Faults {
		gaps := probes.gaps(fault.From, fault.Until, func(g int) bool { return !slices.Contains(fault.Gateways, g) })
		r.Faults = append(r.Faults, FaultGaps{fault.Name, gaps})
		f.checkAcknowledgements(fault, calls)
		f.checkRecovery(fault, gaps)
		f.checkWaits(fault, calls)
	}
	for _, e := range h.Episodes {
		f.violations = append(f.violations, e.check()...)
	}
	r.Violations, r.Coverage = f.violations, coverageOf(h)
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return r
}

// checkReads compares the rows in every reply with the writes.
func checkReads(calls []*Call) (all findings) {
	keys, clients := newRoster(newModel(calls), calls), map[int][]*Call{}
	for _, c := range calls {
		if c.isRead() && c.Outcome == OK {
			clients[c.Client] = append(clients[c.Client], c)
		}
	}
	var wg sync.WaitGroup
	var judges []*judge
	for _, client := range slices.Sorted(maps.Keys(clients)) {
		j := &judge{roster: keys, seen: map[int64][]*write{}}
		judges = append(judges, j)
		wg.Go(func() {
			for _, c := range clients[client] {
				j.read(c)
			}
		})
	}
	wg.Wait()
	for _, j := range judges {
		all.violations = append(all.violations, j.violations...)
		all.missed = append(all.missed, j.missed...)
		all.sought += j.sought
	}
	return all
}

// checkSnapshots compares each read's snapshot with the timestamps that its
// level owes it. That catches an early answer whichever rows it asked for.
func (f *findings) checkSnapshots(calls []*Call) {
	acknowledged := newTide(calls)
	sessions := map[int]*Call{} // the call with each client's highest timestamp
	for _, c := range calls {
		if c.Outcome != OK || c.Kind == Repeat || c.REST {
			continue
		}
		var owed *Call
		switch c.Level {
		case Strong:
			owed = acknowledged.before(c.Sent)
		case Bounded:
			owed = acknowledged.before(c.Sent - c.staleness())
		case Session:
			owed = sessions[c.Client]
		}
		if owed != nil && c.Timestamp < owed.Timestamp {
			f.report(c.Level.promise(), c, "has a snapshot older than %v", owed)
		}
		if c.Timestamp == 0 {
			f.report(Snapshots, c, "reports no timestamp")
		}
		if last := sessions[c.Client]; last == nil || c.Timestamp > last.Timestamp {
			sessions[c.Client] = c
		}
	}
}

// tide lists the writes that raised the highest acknowledged timestamp.
type tide []*Call

func newTide(calls []*Call) (t tide) {
	writes := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isWrite() || c.Outcome != OK })
	slices.SortFunc(writes, func(a, b *Call) int { return cmp.Compare(a.Returned, b.Returned) })
	for _, w := range writes {
		if len(t) == 0 || w.Timestamp > t[len(t)-1].Timestamp {
			t = append(t, w)
		}
	}
	return t
}

// before returns the newest write acknowledged before a time, or nil.
func (t tide) before(at time.Duration) *Call {
	if n := sort.Search(len(t), func(i int) bool { return t[i].Returned >= at }); n > 0 {
		return t[n-1]
	}
	return nil
}

// fewestSearches keeps one unlucky search in a short run from breaking promise 8.
const fewestSearches = 200

func (f *findings) checkFreshness() {
	if 100*len(f.missed) > max(f.sought, fewestSearches) {
		c := f.missed[0]
		f.report(Freshness, c, "misses key %d; %d of %d such searches did", c.Near.Key, len(f.missed), f.sought)
	}
}

// blameDisk adds promise 10 to the wrong answers given while a bad disk was about.
func (f *findings) blameDisk(fault Fault) {
	for i, v := range f.violations {
		if fault.BadDisk && v.At >= fault.From && v.At <= fault.Until {
			f.violations[i].Broken |= OldDisks
		}
	}
}

// checkAcknowledgements looks for a write that cannot have been durable on a
// majority when it was acknowledged.
func (f *findings) checkAcknowledgements(fault Fault, calls []*Call) {
	for _, c := range calls {
		switch {
		case !c.isWrite() || c.Outcome != OK || c.Sent < fault.Struck || c.Returned > fault.Healed:
		case fault.NoMajority && fault.BadDisk:
			f.report(Majority|OldDisks, c, "was acknowledged during %q", fault.Name)
		case fault.NoMajority:
			f.report(Majority|Durability, c, "was acknowledged during %q", fault.Name)
		case c.Returned-c.Sent < fault.SyncTime:
			f.report(Durability, c, "was acknowledged sooner than the %v that a majority needed to sync it", fault.SyncTime)
		}
	}
}
