package reader

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
	"github.com/parcelbright/tidewater/internal/cluster/fanout"
	"github.com/parcelbright/tidewater/internal/cluster/protocol"
	"github.com/parcelbright/tidewater/internal/cluster/shardclient"
)

// Timing says what a read waited for.
type Timing struct {
	Queued    time.Duration // a slot
	Sealed    time.Duration // routing, and the query nodes
	Snapshot  time.Duration // a barrier, except while the query nodes worked
	Growing   time.Duration // the read replica
	Forwarded time.Duration // another node, which made the whole read
	// Rounds counts its questions to the query nodes, and Calls the nodes that those first went to.
	Rounds, Calls int
	// Exact is set if any of those was an exact search, whether or not the caller had asked for one.
	Exact bool

	Nodes NodeWaits // within Sealed
	// Barrier is the whole wait for the last barrier, of which the part that overlapped with Sealed is not in Snapshot.
	Barrier shardclient.SnapshotWait
}

// NodeWaits adds up how the straggler of each exchange spent its time.
type NodeWaits struct {
	protocol.Spent
	// Network is the rest of its round trip. It is all of that if the node did not answer, or did not say what it had spent.
	Network time.Duration
	// Hedged is the whole time of the exchanges in which its backups were asked, and it did not answer before them.
	Hedged time.Duration
	// Slowest is the straggler of the longest exchange.
	Slowest fanout.Straggler
}

// note takes an exchange that has ended, and what its last reply said.
func (w *NodeWaits) note(s fanout.Straggler, last protocol.Spent) {
	switch {
	case s.Answered:
		w.add(NodeWaits{Slowest: s, Spent: last, Network: max(s.Took-last.Queued-last.Working, 0)})
	case s.Hedged:
		w.add(NodeWaits{Slowest: s, Hedged: s.Took})
	default:
		w.add(NodeWaits{Slowest: s, Network: s.Took})
	}
}

func (w *NodeWaits) parts() [4]*time.Duration {
	return [...]*time.Duration{&w.Queued, &w.Working, &w.Network, &w.Hedged}
}

func (w *NodeWaits) add(other NodeWaits) {
	others := other.parts()
	for i, part := range w.parts() {
		*part += *others[i]
	}
	if other.Slowest.Took > w.Slowest.Took {
		w.Slowest = other.Slowest
	}
}

func (t *Timing) stages() [5]*time.Duration {
	return [...]*time.Duration{&t.Queued, &t.Sealed, &t.Snapshot, &t.Growing, &t.Forwarded}
}

// Total returns the time of all the stages.
func (t *Timing) Total() time.Duration {
	return t.Queued + t.Sealed + t.Snapshot + t.Growing + t.Forwarded
}

// Add takes in the timing of another part of the same read.
func (t *Timing) Add(other Timing) {
	others := other.stages()
	for i, stage := range t.stages() {
		*stage += *others[i]
	}
	t.Nodes.add(other.Nodes)
	if other.Barrier.Last.Shard != "" {
		t.Barrier = other.Barrier
	}
	t.Rounds, t.Calls, t.Exact = t.Rounds+other.Rounds, t.Calls+other.Calls, t.Exact || other.Exact
}

// overlapSince shares out the time since a reading of wait.Elapsed among the stages, if parts that ran at once add up to more.
func (t *Timing) overlapSince(began int64) {
	share := float64(wait.Elapsed()-began) / float64(t.Total())
	if share < 1 {
		for _, stage := range t.stages() {
			*stage = time.Duration(share * float64(*stage))
		}
		for _, part := range t.Nodes.parts() {
			*part = time.Duration(share * float64(*part))
		}
	}
}
