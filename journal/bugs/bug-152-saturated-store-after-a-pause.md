# Bug 152: after a pause of the store, reads of vectors keep it saturated, and nearly all of them fail

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `s3` 259830, at 348d1ec, the vector cache was set to zero, and 40 reads a second needed vectors from SeaweedFS. The store shared two cores
with the nodes and the clients, and those reads already took 0.5 to 1.5 s with no fault. The store was paused for 8 s.

For the remaining 70 s of the load, about 2% of those reads were answered. Seals timed out, a restarted index node took 62 s to become ready, and both gateways
refused ordinary calls as overloaded. The check reported P54 of [the promises](../../test/promises/promises.md), since 328 bounded reads failed or waited over a second.
It charged them to a kill of an index node, but the failures of the vector reads began with the pause. No answer was wrong, and no write was lost.

It needs vectors that are only in the store, which by default means a query node with too little disk, and a store with little capacity to spare.

## Cause

This was congestion collapse. Each query node kept up to 128 requests [open at the store](../../internal/storage/segment/fetch.go), and replaced each one whose caller has left with a new one.
The store still worked on the abandoned ones: SeaweedFS logged many replies to closed connections. Nothing shed reads when the store was too slow for their deadlines, so each waited until it
was too late, and seals and views waited behind them. A node that waits for the store is also silent, so gateways hedged its reads whatever their budget, and doubled the load.

The fixes of bugs 85 to 87 did not introduce it: at be6a994, `s3` 409048 answered none of these reads in the 10 s after each of two pauses.

## Fix

- A query node has an [adaptive limit](../../internal/storage/segment/limit.go) of 8 to 128 open requests for clients' reads. It halves while the store's latency is over a target of 0.3 to 2 s, or the store is silent for as long,
  and rises again when the store is prompt. So the queue forms on the node, and seals, compactions and views, which do not go through that limit, find the store's queue short.
- If the store is steadily slow even with few requests open, that latency becomes a baseline, and the limit rises again while the store stays within twice that.
  No baseline is taken for two minutes after fewer requests have made the store quicker, unless it becomes prompt meanwhile.
- A request whose caller has left keeps its slot until the store answers, or for 3 s. No request keeps one for over 6 s, though at most 128 are ever open.
- A read carries its timeout to the query node, which refuses it at once if the queue would probably make it late. The error is `overloaded`, and names the object store.
- A gateway hedges gets and searches only within its budget when both owners say that they are waiting for the store.

A first version derived the target from the store's recent latency, as TCP Vegas does. In a simulated overload, two nodes each took the other's queue for the store's own latency, and nine tenths of the useful work was lost. It was dropped.

Two errors were also made clearer. When a read fails for want of the store, a stand-in or an older view that is no longer served does not replace that error with its own.
And a read that is being tried again after such a failure ends just before its deadline with an error that names the store.

## Tests

`test_reads_of_vectors_recover_after_a_pause_of_the_store`, unchanged. Its store is about 80% busy, and finishes requests whose callers have left.
Before the fix, no get was answered from 10 to 15 s after a pause of 8 s. In five runs on four cores and two on two, all of those were answered.
Until 7 s after the pause some gets were still shed, while the backlog drained.

On a simulated clock: `TestReadsRecoverAfterAPauseOfABusyStore`, `TestAnOverloadedStoreDoesUsefulWorkAndKeepsAShortQueue`, `TestAHiccupOfTheStoreFailsNoRead`,
`TestAStoreThatIsSlowButNotSaturatedStillServesPatientReads`, `TestAStoreThatTurnsSlowWithCapacityToSpareServesEveryRead`, `TestRequestsThatHangDoNotHoldEverySlot` and `TestADistantStoreIsNotTakenForACongestedOne`. In the gateway: `TestASilentNodeIsNotHedgedOntoTheSameSlowStore` and
`TestAFailureOfTheStoreIsNotHiddenByAStandInThatLacksTheView`.

## Cost

A store that becomes slow without being saturated at first looks like a congested one, so some reads can be shed or late for about ten seconds. If it was congested just before, and was never prompt in between,
each query node can stay at 8 requests for two minutes. A store that stays overloaded is probed every two minutes. In a simulation with six nodes, each probe cost up to half of the answers for 10 s.
With enough query nodes, 8 each can still saturate a small store: with ten, and gets of four requests in series, almost none was answered in time.
All of a node's reads share one queue, so while the store is slow, one caller's or collection's reads can cause another's to be shed. That is [bug 190](bug-190-reads-of-a-busy-store-share-one-queue.md).
Scans and exact searches that wait on silent nodes are still hedged, so on a congested store each may be run twice.

Each request takes two more goroutines and a copy of its bytes; not measured. `ReadSealed` has one more field, in version 31 of the protocol.

## Review

See [the independent review](../reviews/review-of-slow-nodes-and-stores.md), which added the baseline and the bound on a slot's time.
