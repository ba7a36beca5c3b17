package faults

import "github.com/parcelbright/tidewater/internal/lab/checker"

// editScenarios hold the cluster to promise 16.
func editScenarios() []scenario {
	workloads := []checker.Workload{checker.Edits}
	return []scenario{
		{name: "edits", workloads: workloads, play: inTurn(
			pause.to(gateway), kill.to(leader), kill.to(queryNode), cutOff.to(leader), emptyDisk.to(leader),
			pause.to(leader), pause.to(queryNode), kill.to(gateway), storeFails.toAll(everyNode), kill.to(coordinator))},
		{name: "edits-briefly", quick: true, workloads: workloads, play: inTurn(withoutTimeLimits(kill.to(leader)))},
		{name: "edits-in-a-storm", workloads: workloads, play: storm("stream", "stream", "gateway", "gateway", "query", "meta", "index")},
	}
}
