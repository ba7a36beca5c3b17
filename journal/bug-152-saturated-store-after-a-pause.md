# Bug 152: after a pause of the store, reads of vectors keep it saturated, and nearly all of them fail

State: open

## How it showed

In the promise check's `s3` 259830, at 348d1ec, the vector cache was set to zero, and 40 reads a second needed vectors from SeaweedFS. The store shared two cores
with the nodes and the clients, and those reads already took 0.5 to 1.5 s with no fault. The store was paused for 8 s.

For the remaining 70 s of the load, about 2% of those reads were answered. Seals timed out, a restarted index node took 62 s to become ready, and both gateways
refused ordinary calls as overloaded. The check reported P54 of [the promises](../docs/promises.md), since 328 bounded reads failed or waited over a second.
It charged them to a kill of an index node, but the failures of the vector reads began with the pause. No answer was wrong, and no write was lost.

It needs vectors that are only in the store, which by default means a query node with too little disk, and a store with little capacity to spare.

## Cause

This looks like congestion collapse. Each query node keeps up to 128 requests [open at the store](../internal/segment/fetch.go), and replaces each one whose caller has left with a new one.
The store still works on the abandoned ones: SeaweedFS logged many replies to closed connections. Nothing sheds reads when the store is too slow for their deadlines, so each waits until it
is too late, and seals and views wait behind them. This comes from the logs and the code. No change was tried.

The fixes of bugs 85 to 87 did not introduce it: at be6a994, `s3` 409048 answered none of these reads in the 10 s after each of two pauses.

## Fix

None yet. A query node could lower its limit on open requests while they time out, and refuse at once the reads beyond it.

## Tests

`test_reads_of_vectors_recover_after_a_pause_of_the_store`, which is expected to fail. Its store is about 80% busy, and finishes requests whose callers have left.
In three runs, one of them at be6a994, 99% or more of the gets were answered before a pause of 8 s, and none from 10 to 15 s after it.
