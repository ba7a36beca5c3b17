# Bug 190: one caller's reads of a saturated store can shut out another's

State: fixed

Found by: the independent [review of slow nodes and stores](../reviews/review-of-slow-nodes-and-stores.md).

## How it showed

[A review](../reviews/review-of-slow-nodes-and-stores.md) of [bug 152](bug-152-saturated-store-after-a-pause.md) saw this by reading. On a simulated clock, one collection's gets asked for twice what the store could serve, with timeouts of 30 s.
None of another collection's 20 gets, with timeouts of 3 s, was then answered, although they needed only 8% of the store. No answer is wrong, and reads that need no vectors from the store go on.

## Cause

A query node's [reads of the store](../../internal/storage/segment/limit.go) waited in one queue, in their order of arrival. Patient callers filled it, and a read was refused if the queue would make it late.

## Fix

Each collection has [a line of its own](../../internal/storage/segment/fairqueue.go), and the lines take turns. A read is admitted by the number of requests that would be served before it.
The store's own queue is common to all, so the target latency now suits the collection with the shortest timeouts, among those read in the last two minutes. It used to be an average over all reads, which the busiest caller set.

Callers of one collection still share a line, since a query node is not told who is calling.

## Tests

`TestOneCollectionsReadsOfABusyStoreDoNotShutOutAnothers`.

## Cost

A collection with short timeouts lowers the limit for all, so patient callers may get less from a slow store. One that has not been read for two minutes
can still be refused at first, until its reads have lowered the target and the store's queue has drained.
