package faults

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// scenarios lists every scenario, the longest first so that the last ends soon.
func scenarios() []scenario {
	spares := local.Options{Stream: 5, Query: 4, Gateways: 3}
	stops := append(stopsAt("kill"), stopsAt("pause")...) // only with tinySeals is every step sure to come
	list := []scenario{
		{name: "hand-over-heir", shards: manyShards, play: leadersSpread(cross([]harm{kill, pause, cutOff}, heir)...)},
		{name: "hand-over-leader", shards: manyShards, play: leadersSpread(cross([]harm{kill, pause, cutOff}, oldLeader)...)},
		{name: "hand-over-others", shards: manyShards, play: leadersSpread(
			kill.to(bystander(gateway)), kill.to(bystander(coordinator)), hide.to(heir))},
		{name: "long-faults", options: spares, play: outlast(cross([]harm{pause, cutOff}, leader, coordinator, queryNode, gateway)...)},
		{name: "long-pauses-at-steps", options: spares, play: outlast(
			stopAt("pause", "publish/before", coordinator), stopAt("pause", "collect", coordinator), stopAt("pause", "seal/before", every("stream")),
			stopAt("pause", "compact/before", every("index")), stopAt("pause", "query/read", every("query")), emptyDisk.to(leader))},
		{name: "drains", options: spares, play: drains},
		{name: "regions-reshape", options: local.Options{Query: 4}, play: regionsReshape},
		{name: "storm-everywhere", options: spares, play: storm("stream", "stream", "gateway", "query", "meta", "index")},
		{name: "storm-on-the-log", seal: rareSeals, play: storm("stream", "stream", "stream", "gateway")},
		{name: "storm-on-the-sealed-side", play: storm("query", "query", "meta", "index")},
		{name: "random-unsealed", seal: rareSeals, play: overlapping(10, provoked(stops)...)},
		{name: "random-large", seal: usualSeals, rows: 200_000, play: overlapping(6, provoked(stops)...)},
		{name: "new-markets", seal: usualSeals, play: newMarkets},
		{name: "gets-by-directory", options: spares, seal: usualSeals, rows: 50_000, play: getsByDirectory},
		{name: "indexed-filters", options: local.Options{Query: 4}, rows: 20_000, play: indexed(indexedFilters)},
		{name: "kill-at-each-step", play: inTurn(stopsAt("kill")...)},
		{name: "pause-at-each-step", play: inTurn(stopsAt("pause")...)},
		{name: "bad-disks", play: inTurn(badDiskFaults()...)},
		{name: "kill-and-pause", play: inTurn(processFaults()...)},
		{name: "cut-and-delay", play: inTurn(cutFaults()...)},
		{name: "one-way-cuts", play: inTurn(oneWayFaults()...)},
		{name: "clocks", play: inTurn(clockFaults()...)},
		{name: "broken-links", play: inTurn(linkFaults()...)},
		{name: "fail-at-each-step", play: inTurn(failuresAt()...)},
		logPowerCuts(),
	}
	list = slices.Concat(s3Scenarios(), list, workloadScenarios(), placementScenarios(), zoneScenarios(), slowScenarios(), busyScenarios(), banScenarios(), editScenarios(), statelessScenarios())
	list = append(list, imageScenarios()...)
	for i := range 6 {
		list = append(list, scenario{name: fmt.Sprint("random-", i+1), play: overlapping(10, stops...)})
	}
	return append(list, []scenario{
		{name: "many-bad-disks", seal: rareSeals, play: manyBadDisks},
		{name: "hidden-from-gateways", play: inTurn(append(cross([]harm{hide}, leader, queryNode), hideWholly.to(leader))...)},
		{name: "store-faults", play: inTurn(storeFaults()...)},
		{name: "query-nodes-come-and-go", options: local.Options{Query: 5}, play: queryNodesComeAndGo},
		{name: "failing-disks", play: inTurn(failingDiskFaults()...)},
		{name: "full-disks", before: mountSmallDisks, play: fullDisks},
		{name: "rolling-restart", play: rollingRestart},
		{name: "gateway-readiness", play: gatewayReadiness},
		{name: "flood", play: func(r *run) { flood(r, pacedCall) }},
		{name: "flood-unpaced", play: func(r *run) { flood(r, unpacedCall) }},
		{name: "idle", play: idle},
		{name: "stranded-gateway", play: strandedGateway},
		{name: "tight-bounds", tightBounds: true, play: strandedGateway},
		{name: "stalled-paths", play: stalledPaths},
		{name: "failover-after-bulk-delete", shards: 1, play: failoverAfterBulkDelete},
		{name: "lost-relays", shards: 1, play: lostRelays},
		{name: "flickering-paths", play: flickeringPaths},
		{name: "interrupted-revocations", shards: 1, play: interruptedRevocations},
		{name: "ignorant-witnesses", shards: 1, play: ignorantWitnesses},
		{name: "stuttering-gateways", options: local.Options{Gateways: 3}, play: stutteringGateways},
		{name: "stranded-leader", shards: 1, play: strandedLeader},
		{name: "lost-majority", quick: true, play: lostMajority},
		{name: "delete-lag", quick: true, play: deleteLag},
		{name: "back-pressure", quick: true, play: backPressure},
		{name: "one-of-each", quick: true, play: inTurn(kill.to(leader), cutOff.to(leader), pause.to(queryNode), kill.to(coordinator), kill.to(gateway))},
		{name: "spare-replica", quick: true, options: local.Options{Stream: 4}, play: spareReplica},
		{name: "old-disk-majority", quick: true, play: oldDiskMajority},
		{name: "slow-syncs", quick: true, play: slowSyncs},
		{name: "late-retries", quick: true, play: lateRetries},
		{name: "old-disk-majority-unsealed", seal: rareSeals, play: oldDiskMajority},
		{name: "random-short", quick: true, play: overlapping(3, stops...)},
		{name: "handoff-races", quick: true, play: handoffRaces},
		{name: "time-tick-stall", quick: true, play: timeTickStall},
	}...)
}

func inTurn(faults ...fault) func(*run) {
	return func(r *run) {
		for _, f := range faults {
			r.suffer(hold, f)
		}
	}
}

// outlast holds each fault until the cluster has given the node up, moved its
// work elsewhere, and deleted the files that it was using. Then the node comes back.
func outlast(faults ...fault) func(*run) {
	return func(r *run) {
		for _, f := range faults {
			f.name += " for 15 s"
			r.suffer(15*time.Second, f)
		}
	}
}

// manyBadDisks spoils every disk of the roles that hold nothing irreplaceable,
// and then one log replica's while everything else is down too.
func manyBadDisks(r *run) {
	for _, h := range []harm{emptyDisk, oldDisk, flippedBits} {
		r.suffer(0, h.toAll(every("meta")), h.toAll(every("query")))
		r.suffer(0, h.to(leader), restartEverything)
	}
}

// overlapping plays rounds of two to four faults at once. Only the first of a
// round may spoil a disk, since the promises allow for a minority of those, or
// be one of the stops, which wait for a step that the others might never let come.
func overlapping(rounds int, stops ...fault) func(*run) {
	anytime := slices.Concat(processFaults(), processFaults(), cutFaults(), oneWayFaults(), linkFaults(), clockFaults(),
		storeFaults(), failingDiskFaults(), failuresAt())
	first := slices.Concat(badDiskFaults(), badDiskFaults(), stops, processFaults())
	return func(r *run) {
		for range rounds {
			faults := []fault{first[r.rand.IntN(len(first))]}
			for range 1 + r.rand.IntN(3) {
				faults = append(faults, anytime[r.rand.IntN(len(anytime))])
			}
			r.suffer(time.Duration(r.rand.Int64N(int64(hold))), faults...)
		}
	}
}

// during returns a fault with something repeated in the background while it lasts.
func during(f fault, pause time.Duration, step func(context.Context, *run)) fault {
	strike := f.strike
	f.strike = func(r *run, victims nodes) {
		ctx, cancel := context.WithCancel(r.Context())
		stop := repeat(pause, func() { step(ctx, r) })
		r.undo = append(r.undo, cancel, stop)
		strike(r, victims)
	}
	return f
}

// provoked makes the steps that stops wait for come round, where seals are not
// tiny, by asking for compactions.
func provoked(stops []fault) (faults []fault) {
	for _, f := range stops {
		faults = append(faults, during(f, 2*time.Second, func(ctx context.Context, r *run) { _ = r.load.Compact(ctx, 0) }))
	}
	return faults
}

// handoffRaces tries to make a seal show a row twice, or not at all.
// Every shard seals several times a second, each step is stretched in turn, and
// all rows are read and counted throughout.
func handoffRaces(r *run) {
	readAll := func(ctx context.Context, r *run) { _ = r.load.Audit(ctx) } // the record is what counts
	for _, f := range []fault{
		{"nothing", true, everyNode.victims, func(*run, nodes) {}},
		at("sleep 100ms", "seal/after", every("stream")),
		at("sleep 100ms", "publish/after", coordinator),
		at("sleep 300ms", "query/apply", queryNode),
	} {
		r.suffer(hold, during(f, 100*time.Millisecond, readAll))
	}
	for _, work := range []string{
		`tidewater_coordinator_steps_total{outcome="done",step="publish"}`,
		`tidewater_coordinator_steps_total{outcome="done",step="compact"}`,
		"tidewater_view_regions",
		"tidewater_stream_trims_total",
	} {
		if n := r.metric(work, r.Nodes...); n < 10 {
			r.Errorf("%s is only %v, so the scenario proves little", work, n)
		}
	}
}

// deleteLag tries to make a deleted row come back.
// Whatever could still hold one is held back, while compaction races the deletes
// and whole neighbourhoods go.
func deleteLag(r *run) {
	for i, f := range []fault{
		cutOff.to(gateway),
		harm{"delay all to %s by 1 s", false, points("sleep 1s", "link/from/*")}.to(gateway),
		pause.to(gateway),
		at("sleep 2s", "query/apply", queryNode),
		at("sleep 1s", "compact/after", every("index")),
	} {
		f = during(f, 500*time.Millisecond, func(ctx context.Context, r *run) { _ = r.load.Compact(ctx, 0) }) // it may be cut off
		r.suffer(hold, during(f, time.Second, func(ctx context.Context, r *run) { r.load.Empty(ctx, i) }))
	}
}

// timeTickStall stops a shard's ticks, for which every strong query waits.
func timeTickStall(r *run) {
	f := pause.to(leader)
	f.name += " for 10 s"
	r.suffer(10*time.Second, f)
}

// lateRetries delivers retries after whoever saw the first attempt has forgotten all it could.
func lateRetries(r *run) {
	for _, f := range []fault{restartEverything, emptyDisk.to(leader), kill.to(leader)} {
		deliver := r.load.DelayRetries(r.Context())
		time.Sleep(calm) // the log is trimmed meanwhile
		r.suffer(0, f)
		deliver()
	}
}

// idle stops the load, and looks at the snapshots of a cluster that has nothing to do.
func idle(r *run) {
	r.load.Stop()
	for range 3 {
		time.Sleep(2 * time.Second)
		for _, service := range []checker.Service{checker.BoundedQueries, checker.StrongQueries} {
			c := r.load.Try(r.Context(), 0, service)
			if age := time.Since(time.UnixMilli(int64(c.Timestamp >> 18))); age.Abs() > time.Second {
				r.Errorf("BROKEN %v: the snapshot of %v is %v from the wall clock %s", checker.Snapshots, c, age, c.Error)
			}
		}
	}
}

// spareReplica loses two of four stream nodes for good, one after the other.
// Writes can go on only if the first one's replicas were replaced.
func spareReplica(r *run) {
	r.suffer(hold, fault{"kill shard leader for good", true, leader.victims, func(r *run, victim nodes) {
		r.retire(victim[0])
		r.await("the three stream nodes left to hold every shard", func() bool {
			return !slices.ContainsFunc(r.shuffled("stream"), func(n *local.Node) bool {
				return len(r.samples(n, "tidewater_stream_log_bytes")) < 3 || !r.ready(n)
			})
		})
	}})
	r.suffer(hold, kill.to(leader))
}

func (r *run) retire(n *local.Node) {
	r.kill(n)
	r.retired[n] = true
}

// queryNodesComeAndGo moves regions about, while other things fail and neighbourhoods empty.
func queryNodesComeAndGo(r *run) {
	const longEnoughToMove = 8 * time.Second
	remove := harm{"remove %s for good", true, func(r *run, n *local.Node) { r.retire(n) }}.to(queryNode)
	add := fault{"add query node", false, everyNode.victims, func(r *run, _ nodes) {
		i := slices.IndexFunc(r.Nodes, func(n *local.Node) bool { return r.retired[n] })
		delete(r.retired, r.Nodes[i])
		r.must(r.Launch(r.Nodes[i]))
	}}
	for i, faults := range [][]fault{
		{remove}, {remove, kill.to(coordinator)}, {remove, pause.to(indexNode)},
		{add}, {add, pause.to(coordinator)}, {add, kill.to(queryNode)},
	} {
		faults[0] = during(faults[0], 3*time.Second, func(ctx context.Context, r *run) { r.load.Empty(ctx, i) })
		r.suffer(longEnoughToMove, faults...)
	}
}

// backPressure takes away all that queries and writes should not need, until the backlog is full.
func backPressure(r *run) {
	for _, f := range []fault{storeFails.toAll(everyNode), storeSlow.toAll(everyNode), kill.toAll(every("index")), kill.toAll(every("meta"))} {
		r.goesOn = append(r.goesOn, f.name)
		r.suffer(2*hold, f)
	}
}

func fullDisks(r *run) {
	for _, folder := range smallDisks {
		r.goesOn = append(r.goesOn, fullDisk(folder).name)
		r.suffer(2*hold, fullDisk(folder))
	}
}

// rollingRestart stops each node politely, and goes on as soon as it is ready again.
func rollingRestart(r *run) {
	r.goesOn = append(r.goesOn, "rolling restart")
	r.suffer(0, fault{"rolling restart", false, everyNode.victims, func(r *run, all nodes) {
		for _, n := range all {
			r.note("restarting %s", n.Name)
			r.mayDie[n] = true
			n.Signal(syscall.SIGTERM)
			r.await(n.Name+" to stop", func() bool { return !n.Running() })
			r.await(n.Name+" to be ready", func() bool { return r.revive(n) })
		}
	}})
}
