package faults

import "github.com/parcelbright/tidewater/internal/lab/checker"

// banScenarios hold the cluster to promise 15.
func banScenarios() []scenario {
	workloads := []checker.Workload{checker.Bans, checker.InheritedBans}
	return []scenario{
		{name: "bans", workloads: workloads, play: inTurn(
			pause.to(gateway), kill.to(leader), emptyDisk.to(leader), cutOff.to(leader), oldDisk.to(leader), kill.toAll(every("stream")),
			pause.to(leader), storeFails.toAll(everyNode), kill.to(gateway), storeFails.toAll(every("stream")), kill.to(coordinator))},
		{name: "bans-briefly", quick: true, workloads: workloads[:1], play: inTurn(withoutTimeLimits(kill.to(leader)), withoutTimeLimits(emptyDisk.to(leader)))},
		{name: "bans-in-a-storm", workloads: workloads, play: storm("stream", "stream", "stream", "gateway", "query", "meta", "index")},
		{name: "bans-overlapping", workloads: workloads, play: overlapping(8)},
	}
}
