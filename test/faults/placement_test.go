package faults

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/parcelbright/tidewater/internal/lab/local"
	"github.com/parcelbright/tidewater/internal/net/transport"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// These scenarios check where replicas and regions are after a fault, as well as the promises.

func placementScenarios() []scenario {
	return []scenario{
		{name: "replicas-even-out", options: local.Options{Stream: 4}, shards: 4, play: replicasEvenOut},
		{name: "cut-from-peers", options: local.Options{Stream: 4}, play: cutFromPeers},
		{name: "brief-and-long-cuts", options: local.Options{Query: 4}, play: briefAndLongCuts},
	}
}

func (r *run) replicas(n *local.Node) int { return len(r.samples(n, "tidewater_stream_log_bytes")) }

// replicasEvenOut loses one of four stream nodes until the others hold all twelve replicas.
// Once it is back, it must be given its three again.
func replicasEvenOut(r *run) {
	streams := r.WithRole("stream")
	r.suffer(15*time.Second, kill.to(leader))
	if r.metric("tidewater_coordinator_replicas_replaced_total", r.WithRole("meta")...) < 3 {
		r.Fatal("the dead node's replicas were not replaced, so the scenario proves little")
	}
	r.suffer(0, fault{"even out the replicas", true, everyNode.victims, func(r *run, _ nodes) {
		r.current.Struck = r.load.Now()
		for deadline := time.Now().Add(handOverTime); slices.ContainsFunc(streams, func(n *local.Node) bool { return r.replicas(n) != 3 }); {
			if time.Now().After(deadline) {
				r.Fatalf("BROKEN balance: the replicas were still uneven after %v", handOverTime)
			}
			time.Sleep(calm)
		}
	}})
}

// cutFromPeers parts a stream node from the others, while etcd and the coordinator still reach it.
// Its replicas must be replaced, since writes can otherwise not survive the loss of a second node.
func cutFromPeers(r *run) {
	r.suffer(hold, fault{"split a shard leader from its peers, and later kill one", false, leader.victims, func(r *run, victims nodes) {
		cut := victims[0]
		peers := slices.DeleteFunc(r.shuffled("stream"), func(n *local.Node) bool { return n == cut })
		r.split(cut, peers...)
		r.await(cut.Name+" to report that it cannot reach its peers", func() bool { return r.reports(cut, "peers_unreachable") })
		r.await("the other stream nodes to hold every shard", func() bool {
			return !slices.ContainsFunc(peers, func(n *local.Node) bool { return r.replicas(n) < 3 || !r.ready(n) })
		})
		r.kill(peers[0])
		r.goesOn = append(r.goesOn, r.current.Name)
	}})
}

// briefAndLongCuts requires that a query node keeps its regions through 10 s of silence, and loses them in 20 s.
// A node that was given up must be given regions again when it returns.
func briefAndLongCuts(r *run) {
	for _, h := range []harm{cutOff, pause} {
		for _, length := range []time.Duration{10 * time.Second, 20 * time.Second} {
			f, victim := h.to(queryNode), queryNode.victims(r)
			f.name += " for " + length.String()
			f.victims = func(*run) nodes { return victim }
			r.await(victim[0].Name+" to own a region", func() bool { return r.owns(victim[0]) })
			lost, before := false, r.timesGivenUp(victim[0])
			stop := repeat(100*time.Millisecond, func() { lost = lost || !r.owns(victim[0]) })
			r.suffer(length, f)
			stop()
			if lost != (length > 10*time.Second) {
				r.Errorf("BROKEN placement: during %q, whether %s lost its regions was %t", f.name, victim[0].Name, lost)
			}
			// Compaction too can take regions from a silent node, so their loss does not prove that it was given up.
			givenUp := r.timesGivenUp(victim[0]) > before
			if givenUp != (length > 10*time.Second) {
				r.Errorf("BROKEN placement: during %q, whether %s was given up was %t", f.name, victim[0].Name, givenUp)
			}
			r.await(victim[0].Name+" to own a region after its return", func() bool { return r.owns(victim[0]) })
		}
	}
}

// timesGivenUp counts how often a coordinator has logged that a query node is gone or down.
func (r *run) timesGivenUp(n *local.Node) (count int) {
	for _, coordinator := range r.WithRole("meta") {
		log, err := os.ReadFile(filepath.Join(r.dir, "logs", coordinator.Name+".log"))
		r.must(err)
		for line := range strings.Lines(string(log)) {
			givenUp := strings.Contains(line, "query node is gone") || strings.Contains(line, `"down":true`)
			if givenUp && strings.Contains(line, `"node":"`+n.Addr+`"`) {
				count++
			}
		}
	}
	return count
}

// owns reports whether the newest view gives a node any region. It errs towards yes if that cannot be read.
func (r *run) owns(n *local.Node) bool {
	store, err := blob.Open(filepath.Join(r.dir, "store"))
	if err != nil {
		return true
	}
	c, err := catalog.NewLedger(store).Latest(r.Context())
	if err != nil {
		return true
	}
	v, err := view.NewLedger(store, c.Collections[0].ID).Latest(r.Context())
	return err != nil || slices.Contains(v.Owners(), transport.Addr(n.Addr))
}
