# One owner for admission

## The problem

A search could be refused in six places, in three packages. Each limit had been added for one failure, with arithmetic and names of its own, and
no page said how they fitted together. No test could find that, because each limit worked.

## What we did

[Package admission](../../internal/cluster/admission/admission.go) now holds every limit that can refuse a read. Its comment ranks the work, and names one mechanism for each resource that can run out.

| Before | Now |
|---|---|
| The API's limit on reads, its rationing of inserts and its pacing of bulk inserts | `Limiter`, moved and renamed |
| The API's memory budgets | `Budget`, moved |
| The gateway's gate, its two semaphores, and the query node's classes, each a semaphore beside a map of waiters | One queue implementation, with a policy for each class. The old ones are deleted |
| The bounds on a query node's inbox | `InboxSize` and `CheckInboxWait`. The inbox is still a channel, so a search needs one hand-off |

No limit changed. A search that waits for a slot now leaves the queue when its caller does, or when its second is up. Before, it left only when another search arrived or ended.

## What we did not do

We considered one limit in place of the three mechanisms, and did not build it. They answer different signals. [Overload](overload.md) shows that the gateway's queue alone answered 411 of 16,000 queries a second,
because it stands behind decoding. The limiter alone cannot see saturated query nodes, since a search that waits for them uses no processor. Neither sees memory that a stalled client holds.
So a search can still be refused at several points, but one policy now defines them.

## Checks

The scenarios `flood`, `back-pressure` and `delete-lag`, and the security and model tests, passed unchanged. Three nodes of two cores that were offered 14,000 queries/s, over twice their capacity,
answered 5,991 a second before this change and [the priorities](priorities.md), and 6,110 after both. The deletes' p99 was 193 and 208 ms. Each is one run of 15 s. We did not measure four times the capacity.
