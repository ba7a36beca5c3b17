# Bug 641: A cut-off majority whose store is slow or read-only goes on after force-recover

State: fixed

Found by: an independent test of the core.

## How it showed

Two replicas and a gateway were cut off from the other nodes and etcd. Their calls to the store took 5 s each, or their writes to it failed. `force-recover --accept-data-loss` succeeded.
The old side then acknowledged a takedown, and the row was back when the cut healed. If the store fails outright, no such takedown is lost.

## Cause

`AnswerRollCalls` counts any listing that ends within 10 s as contact, dates it from its end, and ignores a failed answer. A roll call waits for 3.5 s.
So a node can miss both roll calls and not be cut off in the sense of bug 131.

## Fix

A look for roll calls [counts as contact](../../internal/cluster/rollcall.go) only if it takes 2 s at most, and is dated from its start.
A node that fails to answer a roll call, or may have answered late, is cut off for 20 s. Its replicas read their shards' records in that time.

## Cost

A store that took over 2 s for a listing counted as out. That was bug 732, whose lease has replaced both rules.

## Tests

`test_force_recover_beside_a_majority_with_a_poor_store`.
