# Bug 1720: Slow nodes were taken for an overload

State: fixed

Found by: the full load on 192 cores, whose hosts often took a part of some machines' cores.

## How it showed

With no fault, and every role a quarter idle or more, gateways refused thousands of searches in bursts. A delayed leader had 7,400 inserts refused.
After a query node was killed, its neighbours were slow, and 45% of all searches were refused for 40 s.

## Cause

The delay limit closed once calls were 30 ms late and their number had set four records, however far apart. Any slow node does that.
It then allowed less latency than calls had with no queue at all, so it kept shrinking. A gateway also had a fixed number of slots for searches,
which a mean latency of 72 ms used up. From then on its own queue really did grow.

## Fix

The [limit](../../internal/cluster/admission/delay.go) closes only on a queue that is long and has kept growing, and the [slots](../../internal/cluster/admission/queue.go) follow the throughput.
[The journal](../cluster/overload-by-delay.md#slow-nodes-are-no-overload) has the figures.

## Tests

`TestSlowNodesAreNoOverload`, `TestAStolenMomentIsNoOverload` and `TestSearchesThatAwaitASlowNodeLeaveSlotsForTheRest`.

## Cost

A real overload is refused after a second or two in place of half of one, and its searches then queue for 60 ms in place of 30.
