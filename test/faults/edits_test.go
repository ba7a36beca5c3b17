package faults

import "github.com/parcelbright/tidewater/internal/lab/checker"

// editScenarios hold the cluster to promise 16, and to promise 6 while an alias moves.
func editScenarios() []scenario {
	workloads := []checker.Workload{checker.Edits}
	return []scenario{
		{name: "edits", workloads: workloads, play: inTurn(
			pause.to(gateway), kill.to(leader), kill.to(queryNode), cutOff.to(leader), emptyDisk.to(leader),
			pause.to(leader), pause.to(queryNode), kill.to(gateway), storeFails.toAll(everyNode), kill.to(coordinator))},
		{name: "aliases", workloads: []checker.Workload{checker.Aliases}, play: inTurn(
			pause.to(gateway), kill.to(leader), storeFails.to(gateway), cutOff.to(gateway), storeFails.toAll(every("stream")),
			kill.to(gateway), storeSlow.to(gateway), pause.to(leader))},
		{name: "edits-briefly", quick: true, workloads: workloads, play: inTurn(withoutTimeLimits(kill.to(leader)))},
		{name: "edits-in-a-storm", workloads: workloads, play: storm("stream", "stream", "gateway", "gateway", "query", "meta", "index")},
	}
}
