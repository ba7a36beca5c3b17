package admission

import (
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// FinishWorkers returns how many searches a read replica finishes at once for other nodes' gateways.
// It leaves a quarter of the cores to the logs in the same process, which every write and every snapshot needs.
func FinishWorkers() int { return max(1, 3*cpu.Cores()/4) }

// NewFinishQueue returns a queue for such searches, with so many slots for each of the FinishWorkers.
func NewFinishQueue(slotsPerWorker int) *Queue {
	policy := *searchPolicy()
	policy.name, policy.slots = "finishes", slotsPerWorker*FinishWorkers()
	policy.refusal = failure.Overloaded.Errorf("the read replicas have more searches waiting than they can answer; retry later, or give the stream nodes more cores")
	return &Queue{policy: policy}
}
