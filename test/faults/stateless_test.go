package faults

import (
	"github.com/parcelbright/tidewater/internal/cluster/meta"
	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// statelessScenarios have gateways that follow no log. Every fault of a stream node is then also one of a read replica.
func statelessScenarios() []scenario {
	all := []checker.Workload{checker.CatalogChanges, checker.BulkDeletes, checker.Iterators, checker.Backups, checker.SDKRetries}
	list := []scenario{
		{name: "every-workload-in-a-storm", workloads: all, play: storm("stream", "stream", "gateway", "query", "meta", "index")},
		{name: "storm-on-the-log", seal: rareSeals, play: storm("stream", "stream", "stream", "gateway")},
		{name: "long-faults", options: local.Options{Stream: 5}, play: outlast(cross([]harm{kill, pause, cutOff}, leader, gateway)...)},
		{name: "random", play: overlapping(10)},
		{name: "each-fault", play: inTurn(cross([]harm{kill, pause, cutOff, delay, mute, deafen}, leader, follower, gateway)...)},
		{name: "store-faults", play: inTurn(storeFaults()...)},
		{name: "clocks", play: inTurn(clockFaults()...)},
		{name: "late-retries", play: lateRetries},
		{name: "lost-majority", play: lostMajority},
		{name: "rolling-restart", play: rollingRestart},
		{name: "handoff-races", play: handoffRaces},
		{name: "slow-replica", alone: true, play: staysPrompt(cross([]harm{sendsLate, receivesLate, lossy, starved}, follower)...)},
		{name: "one-of-each", quick: true, play: inTurn(kill.to(leader), pause.to(leader), pause.to(gateway))},
	}
	for i := range list {
		list[i].name, list[i].options.ReadReplica = "stateless-"+list[i].name, meta.RemoteReplica
	}
	return list
}
