package faults

import (
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
)

// These scenarios strand a node where it has all that it needs to give a wrong
// answer, so that only its own rules hold it back. Planted bugs showed that a
// node which is simply cut off is seldom tempted.

// split drops all that passes between a node and some others.
func (r *run) split(n *local.Node, others ...*local.Node) {
	for _, other := range others {
		if other != n {
			points("fail", "link/to/"+other.Addr, "link/from/"+other.Addr)(r, n)
		}
	}
}

// noDetours keeps a node from going round a path that is cut.
var noDetours = points("fail", "detour")

// hideWholly is hide, where a leader cannot carry on through its followers and must yield.
var hideWholly = harm{"split %s from every gateway, with no detour", true, func(r *run, n *local.Node) {
	noDetours(r, n)
	hide.do(r, n)
}}

// strandedGateway parts a gateway from the logs but not from the query nodes.
// Its snapshot ages and its lease runs out while it could still answer.
func strandedGateway(r *run) {
	fromLogs := harm{"split %s from every log", false, func(r *run, n *local.Node) { r.split(n, r.WithRole("stream")...) }}
	for range 5 {
		r.suffer(hold, fromLogs.to(gateway))
	}
}

// strandedLeader leaves a leader with clients and no followers. It needs a
// collection of one shard, since a call that spans shards is held up by the rest.
func strandedLeader(r *run) {
	for _, h := range []harm{kill, pause} {
		r.suffer(0, withoutMajority(h.toAll(twoReplicas)))
	}
	// The leader sleeps through an election, and wakes with a gateway that has
	// not heard of it either.
	deposed := fault{"depose a leader unknown to it and a gateway", false,
		func(r *run) nodes { return slices.Concat(gateway.victims(r), r.rank("stream", shardsLed)) },
		func(r *run, victims nodes) {
			loyal, old, followers := victims[0], victims[1], victims[2:]
			r.split(loyal, followers...)
			r.split(old, followers...)
			r.pause(old)
			time.Sleep(2 * calm)
			r.resume(old)
		}}
	for range 3 {
		r.suffer(calm, deposed)
	}
}

// stalledPaths cuts the path between a leader and one gateway, each way and both. The
// leader has no cause to yield, so that gateway carries on only if it finds a detour.
func stalledPaths(r *run) {
	for _, ways := range [][]string{{"to", "from"}, {"to"}, {"from"}} {
		cut := harm{"cut the link of %s " + strings.Join(ways, " and ") + " one gateway", true, func(r *run, n *local.Node) {
			g := gateway.victims(r)[0]
			for _, way := range ways {
				points("fail", "link/"+way+"/"+g.Addr)(r, n)
			}
		}}
		r.suffer(hold, cut.to(leader))
	}
}
