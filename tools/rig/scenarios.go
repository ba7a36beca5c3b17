//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/lab/bench"
)

// A scenario is a command line with a name, and the conditions that its run must meet.
type scenario struct {
	name, about, args string
	checks            []check
}

type check func(*report) []bench.Condition

// hardship is the store of the large run, and about what one of its machines could send.
const hardship = "0=store:30,130,50 0=cap:200 "

var scenarios = []scenario{
	{"large", "the large run's troubles together: stolen time, slowed inserts and a paused leader",
		hardship + "4=steal:150,4 4=phase:stolen 40=phase:limit 40=limit:6 70=phase:pause 72=pause:10000 95=end", nil},
	{"stolen", "stream nodes, then gateways, then query nodes stop for 150 ms every 4 s",
		hardship + "4=phase:streams 4=steal:150,4,stream 44=phase:gateways 44=steal:150,4,gateway 84=phase:queries 84=steal:150,4,query 124=end",
		[]check{tails}},
	{"steady", "15 minutes of stolen time, with the frontier and compaction's debt judged",
		hardship + "--soak 0=steal:150,4 20=phase:steady 920=end", []check{tails, upkeep}},
	{"failover", "a leader is killed, another is paused, and leads are moved",
		hardship + "0=phase:moves 3=move 8=move 13=move 18=move 23=phase:kill 25=kill 33=start 50=phase:pause 52=pause:8000 70=end", []check{failovers}},
	{"calm", "30 busy minutes without a fault", hardship + "--soak 0=phase:calm 1800=end", []check{tails, noElections}},
	{"overload-queries", "bursts of queries, each twice the last", hardship + ramp("queries", 4, 5), []check{overload(readKinds...)}},
	{"overload-inserts", "the same of inserts", hardship + ramp("inserts", 1, 4), []check{overload("insert")}},
	{"overload-deletes", "the same of deletes", hardship + "--rows 600000 " + ramp("deletes", 2, 4), []check{overload("delete")}},
	{"zone", "one zone of three is lost, and its regions are copied",
		hardship + "--zones 3 --query 6 --rows 600000 0=phase:before 14=phase:loss 15=kill:zone-3 18=phase:repair 75=end", []check{repair}},
}

// ramp returns the events of bursts that double. Each has a phase, and so do the seconds by which the cluster should have recovered.
func ramp(calls string, factor, bursts int) string {
	const burst, recovery, after = 6, 5, 4
	var events strings.Builder
	at := 0
	for range bursts {
		fmt.Fprintf(&events, "%d=phase:x%d %[1]d=burst:%[2]d,%d,%s %d=phase: %d=phase:after-x%[2]d ", at, factor, burst, calls, at+burst, at+burst+recovery)
		at, factor = at+burst+recovery+after, 2*factor
	}
	return fmt.Sprint(&events, " ", at, "=end")
}

func findScenario(name string) (scenario, error) {
	i := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name })
	if i < 0 {
		return scenario{}, fmt.Errorf("there is no scenario %q, only:\n%s", name, scenarioUsage())
	}
	return scenarios[i], nil
}

func scenarioUsage() string {
	var out strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&out, "  %-18s %s\n", s.name, s.about)
	}
	return out.String()
}
