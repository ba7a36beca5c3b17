package faults

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// fault is one thing that can go wrong. It lasts until the cluster is healed.
type fault struct {
	name    string
	single  bool // promise 9 covers it
	victims func(*run) nodes
	strike  func(*run, nodes)
}

// harm is a fault that has yet to be given a target.
type harm struct {
	name   string // with a %s for the target
	single bool   // promise 9 covers it, if done to one node
	do     func(*run, *local.Node)
}

// to aims a harm at one node.
func (h harm) to(t target) fault {
	return fault{fmt.Sprintf(h.name, t.name), h.single, t.victims, func(r *run, victims nodes) {
		for _, n := range victims {
			h.do(r, n)
		}
	}}
}

// toAll aims a harm at several nodes.
func (h harm) toAll(t target) fault {
	h.single = false
	return h.to(t)
}

// points returns what sets some failpoints to one action.
func points(action string, names ...string) func(*run, *local.Node) {
	return func(r *run, n *local.Node) {
		for _, name := range names {
			r.set(n, name, action)
		}
	}
}

var (
	kill   = harm{"kill %s", true, func(r *run, n *local.Node) { r.kill(n) }}
	pause  = harm{"pause %s", true, func(r *run, n *local.Node) { r.pause(n) }}
	cutOff = harm{"cut off %s", true, points("fail", "link/to/*", "link/from/*")}
	mute   = harm{"drop all from %s", true, points("fail", "link/to/*")}
	deafen = harm{"drop all to %s", true, points("fail", "link/from/*")}
	delay  = harm{"delay %s by 300 ms each way", false, points("sleep 300ms", "link/to/*", "link/from/*")}

	storeFails = harm{"store fails for %s", false, points("fail", "blob/read", "blob/write")}
	storeSlow  = harm{"store takes 1 s for %s", false, points("sleep 1s", "blob/read", "blob/write")}

	restartEverything = fault{"kill every node", false, everyNode.victims, func(r *run, all nodes) { r.kill(all...) }}
)

func clockJump(by time.Duration) harm {
	return harm{"clock of %s jumps " + strings.TrimSuffix(by.String(), "0m0s"), false, points("shift "+by.String(), "clock")}
}

// sever drops what a node sends to one other node, and perhaps what comes back.
// Everything else can still reach both.
func sever(role string, bothWays bool) harm {
	name := "drop from %s to a " + role + " node"
	if bothWays {
		name = "split %s from a " + role + " node"
	}
	return harm{name, false, func(r *run, n *local.Node) {
		other := slices.DeleteFunc(r.shuffled(role), func(o *local.Node) bool { return o == n })[0]
		r.set(n, "link/to/"+other.Addr, "fail")
		if bothWays {
			r.set(n, "link/from/"+other.Addr, "fail")
		}
	}}
}

// hide cuts a node off from the gateways alone, so its peers see nothing wrong.
var hide = harm{"split %s from every gateway", true, func(r *run, n *local.Node) {
	for _, g := range r.WithRole("gateway") {
		points("fail", "link/to/"+g.Addr, "link/from/"+g.Addr)(r, n)
	}
}}

// partition splits the cluster in two, with a gateway, a log replica, and one of
// each other role on the smaller side.
var partition = fault{
	name: "partition with one of each role apart",
	victims: func(r *run) nodes {
		return slices.Concat(leader.victims(r), coordinator.victims(r), queryNode.victims(r), indexNode.victims(r), gateway.victims(r))
	},
	strike: func(r *run, side nodes) {
		r.spare(side[len(side)-1:])
		for _, n := range side {
			for _, other := range r.Nodes {
				if !slices.Contains(side, other) {
					points("fail", "link/to/"+other.Addr, "link/from/"+other.Addr)(r, n)
				}
			}
		}
	},
}

// moments lists the failpoints in sealing, publishing, loading, compacting and
// trimming, with who passes them.
var moments = []struct {
	point string
	who   target
}{
	{"seal/before", every("stream")}, {"seal/after", every("stream")}, {"trim", every("stream")}, {"log/trim", every("stream")},
	{"index/job", every("index")}, {"compact/before", every("index")}, {"compact/after", every("index")},
	{"publish/before", coordinator}, {"publish/after", coordinator}, {"collect", coordinator},
	{"query/load", every("query")}, {"query/apply", every("query")}, {"query/read", every("query")},
}

// stopAt kills or pauses one node as it passes a failpoint. It lies in wait at
// each candidate in turn, since not all of them need be doing that work.
func stopAt(action, point string, who target) fault {
	return fault{action + " at " + point, true, who.victims, func(r *run, candidates nodes) {
		turn := 0
		r.await("a node to pass "+point, func() bool {
			n := candidates[turn%len(candidates)]
			turn++
			r.mayDie[n] = action == "kill"
			r.set(n, point, action)
			for start := time.Now(); !stopped(n) && time.Since(start) < 3*time.Second; {
				time.Sleep(10 * time.Millisecond)
			}
			r.put(n, point, "")
			return stopped(n)
		})
	}}
}

// at makes a step fail, or take its time, wherever it runs.
func at(action, point string, who target) fault {
	return fault{action + " at " + point, false, who.victims, func(r *run, victims nodes) {
		for _, n := range victims {
			r.set(n, point, action)
		}
	}}
}

// cross returns each harm aimed at each target.
func cross(harms []harm, targets ...target) (faults []fault) {
	for _, h := range harms {
		for _, t := range targets {
			faults = append(faults, h.to(t))
		}
	}
	return faults
}

var everyRole = []target{leader, follower, coordinator, metaNode, queryNode, indexNode, gateway}

func processFaults() []fault { return cross([]harm{kill, pause}, everyRole...) }
func cutFaults() []fault     { return cross([]harm{cutOff, delay}, everyRole...) }
func oneWayFaults() []fault  { return cross([]harm{mute, deafen}, everyRole...) }

func linkFaults() []fault {
	return slices.Concat(
		cross([]harm{sever("stream", true), sever("stream", false)}, leader, gateway, coordinator),
		cross([]harm{sever("query", true), sever("query", false)}, gateway, coordinator),
		[]fault{sever("gateway", false).to(leader), sever("meta", true).to(coordinator), partition},
	)
}

func clockFaults() []fault {
	jumps := []harm{clockJump(10 * time.Second), clockJump(-10 * time.Second), clockJump(time.Hour), clockJump(-time.Hour)}
	return append(cross(jumps, leader, coordinator, gateway),
		clockJump(400*time.Millisecond).to(leader), clockJump(time.Hour).to(queryNode), clockJump(time.Hour).to(indexNode),
		clockJump(-10*time.Second).toAll(everyNode), clockJump(10*time.Second).toAll(everyNode))
}

func storeFaults() []fault {
	return cross([]harm{storeFails, storeSlow}, leader, coordinator, queryNode, indexNode, gateway)
}

func stopsAt(action string) (faults []fault) {
	for _, m := range moments {
		faults = append(faults, stopAt(action, m.point, m.who))
	}
	return faults
}

func failuresAt() (faults []fault) {
	for _, m := range moments {
		faults = append(faults, at("fail", m.point, m.who))
	}
	return faults
}
