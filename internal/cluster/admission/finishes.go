package admission

import (
	"github.com/parcelbright/tidewater/internal/base/cpu"
	"github.com/parcelbright/tidewater/internal/base/failure"
)

// NewFinishQueue returns a read replica's queue for the searches that other nodes' gateways have it finish.
// It leaves a quarter of the cores to the logs in the same process, which every write and every snapshot needs.
func NewFinishQueue() *Queue {
	policy := *searchPolicy()
	policy.name, policy.slots = "finishes", max(1, 3*cpu.Cores()/4)
	policy.refusal = failure.Overloaded.Errorf("the read replicas have more searches waiting than they can answer; retry later, or give the stream nodes more cores")
	return &Queue{policy: policy}
}
