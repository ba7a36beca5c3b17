# An independent review of the fixes for bugs 89, 151 and 152

## Found and fixed

**The fix of [bug 152](../bugs/bug-152-saturated-store-after-a-pause.md) refused ordinary reads from a store that was slow but not saturated.** With real processes, 15 gets a second
and a timeout of 5 s, each read of the store was made to take 400 ms and then 1 s. At aa893e9 every get was answered. At b7a172b, once the store had taken 1 s for 4 s, 0 to 38% were, because each query node had fallen to 8 requests.
Now a steady latency that does not depend on the node's own requests becomes a baseline, and the limit rises again. In the same run every get was answered.
`TestAStoreThatTurnsSlowWithCapacityToSpareServesEveryRead` fails without that.

Probing at growing intervals, from a second up, was tried first. In a simulated overload six nodes took each other's probes for the store's own latency, and the collapse returned.
So a node now probes only if it has not lately seen latency follow its limit.

**A few requests that hung could hold every slot after the store had recovered.** Silence cuts the limit to 8, and a read of a lost mount cannot be cancelled. A request now keeps its
slot for 6 s at most. `TestRequestsThatHangDoNotHoldEverySlot` fails without that.

## Not fixed

A node's reads of the store share one queue, with no fairness between callers or collections. While it is long, a read with a short timeout is shed because of others' reads.
This was found by reading the code, and is now [bug 190](../bugs/bug-190-reads-of-a-busy-store-share-one-queue.md). The other limits are under bug 152's costs.

## What held

- The original reproductions of bugs 85 to 89, and the fault scenarios `slow-leader-stays-out` and `slow-machine`, once each at b7a172b.
- [Bug 151](../bugs/bug-151-query-node-with-slow-reads.md): three callers made counts of over a second each, beside searches, before, while and after a node was slow. Every count was right, and 3% of the calls to nodes were hedged,
  against 2 to 5% at aa893e9. Probation can still repeat one node's share of every count for 30 s, outside the budget.
- [Bug 89](../bugs/bug-089-lossy-leader.md): with a follower and a gateway both lossy for 40 s, there was one election. Four leaders in a row were then made lossy, 2 s apart. Each handed over within 1.4 s, and there was no other election.
- The rewritten `TestStagingDoesNotExcuseLostPackets` is stricter than the old one. It keeps both assertions at about the same delays, runs them through the whole comparison, and adds a busy follower.

## Margins

These were measured with the review's fixes, on two cores of a busy machine.

| Test of bug | Runs | Measured | Allowed |
|---|---|---|---|
| 89 | 5 | The lead moved in 0.8 to 2.3 s, and none of 200 reads was slow | 10 s, and 2 reads in the set-up |
| 151 | 3 | No call took over 80 ms | 5% |
| 152 | 6 | Every get was answered from 6 to 8 s after the pause onwards | 80% from 10 s |
