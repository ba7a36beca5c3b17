package admission

import "time"

// MaxRemoteSlotTime is how long a search may keep its slot in a remote search queue while it waits for a read
// replica. By then it is probably waiting for a shard's election, which other searches need not do.
const MaxRemoteSlotTime = 300 * time.Millisecond

// NewRemoteSearchQueue returns a stateless gateway's queue for one collection's searches. A search has its slot from
// before it is routed until a read replica has answered. So when the replicas are saturated, the excess
// waits where it has cost nothing yet, and is not refused after all the rest of its work has been done.
func NewRemoteSearchQueue() *Queue {
	policy := *searchPolicy()
	policy.name, policy.slots = "remote searches", 2*policy.slots // Half are for those that are with the query nodes.
	return &Queue{policy: policy}
}
