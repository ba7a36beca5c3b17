package faults

import (
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/lab/checker"
	"github.com/parcelbright/tidewater/internal/lab/local"
)

// These scenarios hold promise 14: when one node is slow or lossy, latency is back within its
// limits in 3 s. Calls through a slow gateway are left out, as they are for a dead one.

const (
	// slowGrace is how long after a node slows down the limits must hold again.
	slowGrace = 3 * time.Second
	// slowHold is how long a node stays slow. It leaves over 200 calls of each kind to judge.
	slowHold = slowGrace + 7*time.Second
	// queryLimit and writeLimit bound the 99th percentile of each kind of call.
	queryLimit, writeLimit = 80 * time.Millisecond, 150 * time.Millisecond

	elections = "tidewater_stream_elections_total"
)

var (
	sendsLate    = harm{"delay all from %s by 100 ms", false, points("sleep 100ms", "link/to/*")}
	receivesLate = harm{"delay all to %s by 100 ms", false, points("sleep 100ms", "link/from/*")}
	slightlyLate = harm{"delay %s by 15 ms each way", false, points("sleep 15ms", "link/to/*", "link/from/*")}
	lossy        = harm{"lose 5%% of what %s sends", false, points("lossy", "link/to/*")}
	sluggishDisk = harm{"log syncs take 200 ms on %s", false, points("sleep 200ms", "log/sync")}

	// starved stops a process for four fifths of the time, as a CPU quota does.
	starved = harm{"starve %s of CPU", false, func(r *run, n *local.Node) {
		r.undo = append(r.undo, repeat(20*time.Millisecond, func() {
			n.Signal(syscall.SIGSTOP)
			time.Sleep(80 * time.Millisecond)
			n.Signal(syscall.SIGCONT)
		}))
	}}
)

// lateTowards delays what a node sends to the nodes of one role.
func lateTowards(role string) harm {
	return harm{"delay %s by 100 ms towards every " + role + " node", false, func(r *run, n *local.Node) {
		for _, other := range r.WithRole(role) {
			r.set(n, "link/to/"+other.Addr, "sleep 100ms")
		}
	}}
}

func slowScenarios() []scenario {
	shared := local.Options{Machines: 3}
	list := []scenario{
		{name: "slow-leader-stays-out", alone: true, shards: manyShards, play: slowLeaderStaysOut},
		{name: "slow-leader", alone: true, play: staysPrompt(cross([]harm{sendsLate, receivesLate, slightlyLate, delay, lossy}, leader)...)},
		{name: "slow-leader-in-part", alone: true, play: staysPrompt(cross([]harm{lateTowards("stream"), lateTowards("gateway"), sluggishDisk, starved}, leader)...)},
		{name: "slow-gateway", alone: true, play: staysPrompt(cross([]harm{sendsLate, delay, lossy, starved}, gateway)...)},
		{name: "slow-others", alone: true, play: staysPrompt(cross([]harm{sendsLate}, follower, queryNode, coordinator, indexNode)...)},
		{name: "slow-query-node", alone: true, play: staysPrompt(cross([]harm{slightlyLate, delay, lossy, starved}, queryNode)...)},
		{name: "slow-machine", alone: true, options: shared, play: staysPrompt(cross([]harm{sendsLate, delay, lossy, sluggishDisk, starved}, leader)...)},
		{name: "slow-everywhere", play: slowEverywhere},
		{name: "lost-machine", options: shared, play: inTurn(cross([]harm{kill, pause, cutOff}, leader, coordinator)...)},
	}
	for i := range list {
		list[i].seal = usualSeals
	}
	return list
}

// staysPrompt holds each fault in turn to promise 14. No shard may change its leader more than
// twice meanwhile, which allows for a first election that the slow node wins.
func staysPrompt(faults ...fault) func(*run) {
	return func(r *run) {
		for _, f := range faults {
			r.prompt = append(r.prompt, f.name)
			before, shards := r.metric(elections, r.Nodes...), r.shards()
			syncs := r.slowSyncs()
			r.suffer(slowHold, f)
			r.note("(%v log syncs took over 64 ms)", r.slowSyncs()-syncs)
			held := r.metric(elections, r.Nodes...) - before
			if held > float64(2*shards) {
				r.Errorf("BROKEN promise 14: %d shards held %v elections during %q", shards, held, f.name)
			}
		}
	}
}

// slowSyncs counts the slow syncs so far. Like watchMachine's notes, they excuse nothing.
func (r *run) slowSyncs() (count float64) {
	const upTo64ms = 7 // The histogram's bounds double from half a millisecond.
	for _, n := range r.WithRole("stream") {
		buckets := r.samples(n, "tidewater_stream_sync_seconds_bucket")
		if len(buckets) > upTo64ms {
			count += buckets[len(buckets)-1] - buckets[upTo64ms]
		}
	}
	return count
}

// shards counts the shards that have a leader.
func (r *run) shards() (count int) {
	for _, n := range r.WithRole("stream") {
		count += len(r.status(n).LeaderOf)
	}
	return count
}

func (r *run) status(n *local.Node) protocol.Status {
	status, err := n.Status(r.Context())
	r.must(err)
	return status
}

func (r *run) reports(n *local.Node, kind string) bool {
	return slices.ContainsFunc(r.status(n).Problems, func(p protocol.Problem) bool { return p.Kind == kind })
}

// slowLeaderStaysOut keeps a leader slow for long enough that the coordinator tries to even out the
// leads again. The node must say that it is slow, and must get leads back only once it has recovered.
func slowLeaderStaysOut(r *run) {
	var slow *local.Node
	f := harm{"delay all from %s by 100 ms for 50 s", false, func(r *run, n *local.Node) {
		slow = n
		sendsLate.do(r, n)
		r.current.Struck = r.load.Now()
		time.Sleep(slowGrace)
		before := r.metric(elections, n)
		time.Sleep(50*time.Second - slowGrace)
		if r.metric(elections, n) != before || len(r.status(n).LeaderOf) > 0 {
			r.Errorf("BROKEN promise 14: %s led a shard while it was slow", n.Name)
		}
		if !r.reports(n, "slow_node") {
			r.Errorf("BROKEN status: %s does not say that it is slow", n.Name)
		}
	}}.to(leader)
	r.prompt = append(r.prompt, f.name)
	r.suffer(0, f)
	for deadline := time.Now().Add(handOverTime); len(r.status(slow).LeaderOf) == 0; time.Sleep(calm) {
		if time.Now().After(deadline) {
			r.Fatalf("BROKEN balance: %s has had no lead back in %v", slow.Name, handOverTime)
		}
	}
}

// slowEverywhere slows every node alike, so that moving a lead could not help.
func slowEverywhere(r *run) {
	before := r.metric(elections, r.Nodes...)
	for _, h := range []harm{slightlyLate, {"delay all from %s by 50 ms", false, points("sleep 50ms", "link/to/*")}} {
		r.suffer(slowHold, h.toAll(everyNode))
	}
	held := r.metric(elections, r.Nodes...) - before
	if held > 0 {
		r.Errorf("BROKEN promise 14: %v elections were held while every node was equally slow", held)
	}
}

// checkLatency judges the calls that were sent while a node had been slow for slowGrace.
func (r *run) checkLatency(h *checker.History) {
	for _, f := range h.Faults {
		if !slices.Contains(r.prompt, f.Name) {
			continue
		}
		took := latencies(h, f)
		summary := ""
		for _, kind := range slices.Sorted(maps.Keys(took)) {
			slices.Sort(took[kind])
			p99, limit := took[kind][(len(took[kind])*99+99)/100-1], queryLimit
			if kind == string(checker.Insert) || kind == string(checker.Delete) {
				limit = writeLimit
			}
			summary += fmt.Sprintf(" %s %d (of %d)", kind, p99.Milliseconds(), len(took[kind]))
			if p99 > limit {
				r.Errorf("BROKEN promise 14: the p99 of %s calls was %v during %q, and the limit is %v", kind, p99, f.Name, limit)
			}
		}
		r.Logf("p99 in ms during %q:%s", f.Name, summary)
		if len(took) != 5 {
			r.Errorf("%q was judged on %d of the 5 kinds of call", f.Name, len(took))
		}
	}
}

// latencies returns how long the probes and the session searches took, by kind. A failure counts as a minute.
func latencies(h *checker.History, f checker.Fault) map[string][]time.Duration {
	took := map[string][]time.Duration{}
	for _, c := range h.Calls {
		counts := c.Probe || c.Kind == checker.Search && c.Level == checker.Session
		if !counts || c.Sent < f.Struck+slowGrace || c.Sent > f.Healed || slices.Contains(f.Gateways, c.Gateway) {
			continue
		}
		kind, latency := string(c.Kind), c.Returned-c.Sent
		if c.Kind == checker.Search {
			kind = string(c.Level)
		}
		if c.Outcome != checker.OK {
			latency = time.Minute
		}
		took[kind] = append(took[kind], latency)
	}
	return took
}
