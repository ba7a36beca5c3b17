# Bug 309: a read replica that is starved of CPU delays stateless gateways' strong reads

State: open

Found by: the fault suite.

## How it showed

A stream node with a read replica was stopped for 80 ms in every 100. The p99 was 94 ms for strong reads and 105 ms for session reads, where promise 14 allows 80. Bounded reads and writes kept their limits, and no answer was wrong.
An earlier run, on cores that other work shared, also missed that limit while the node's messages were delayed by 100 ms. On cores of its own that part passed.

## Cause

This is from reading the code. A read that has a ticket can be [finished](../../internal/cluster/replicaclient/finish.go) only by the replica that gave it, so that call is not hedged.
The gateway leaves a replica once a poll is 200 ms late, and shorter stops never reach that.

## Fix

None has been tried. A lone search could be hedged without its ticket, and take the other replica's snapshot. Merely starting again sooner would fail every read while all the replicas are slow.

## Tests

The scenario `stateless-slow-replica` of the full fault suite, which fails.

## Cost

None.
