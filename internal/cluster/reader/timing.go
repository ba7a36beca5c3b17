package reader

import (
	"time"

	"github.com/parcelbright/tidewater/internal/base/wait"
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
	t.Rounds, t.Calls, t.Exact = t.Rounds+other.Rounds, t.Calls+other.Calls, t.Exact || other.Exact
}

// overlapSince shares out the time since a reading of wait.Elapsed among the stages, if parts that ran at once add up to more.
func (t *Timing) overlapSince(began int64) {
	share := float64(wait.Elapsed()-began) / float64(t.Total())
	if share < 1 {
		for _, stage := range t.stages() {
			*stage = time.Duration(share * float64(*stage))
		}
	}
}
