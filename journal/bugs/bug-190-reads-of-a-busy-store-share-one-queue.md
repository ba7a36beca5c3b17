# Bug 190: one caller's reads of a saturated store can shut out another's

State: open

Found by: the independent [review of slow nodes and stores](../reviews/review-of-slow-nodes-and-stores.md).

## How it showed

[A review](../reviews/review-of-slow-nodes-and-stores.md) of [bug 152](bug-152-saturated-store-after-a-pause.md) saw this by reading. On a simulated clock, one collection's gets asked for twice what the store could serve, with timeouts of 30 s.
None of another collection's 20 gets, with timeouts of 3 s, was then answered, although they needed only 8% of the store. No answer is wrong, and reads that need no vectors from the store go on.

## Cause

A query node's [reads of the store](../../internal/storage/segment/limit.go) wait in one queue, in their order of arrival. Patient callers fill it, and a read is refused if the queue would make it late.

## Fix

None was attempted. It needs a queue for each caller or collection, and an estimate of the wait in each. That changes the limit which prevents bug 152's collapse, and there was no time to test such a change under load.
Give the query nodes enough disk for their vectors, so that reads do not need the store.

## Tests

`TestOneCollectionsReadsOfABusyStoreDoNotShutOutAnothers`, which is expected to fail.

## Cost

None.
