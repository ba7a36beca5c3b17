# Bug 733: A cut-off majority that reaches the store between two roll calls goes on after force-recover

State: fixed

Found by: an independent test of the fixes of the core.

This fix has since been replaced: see [Forced recovery needs proof](../log/force-needs-proof.md). Its tests now expect the command to refuse.

## How it showed

Two replicas and a gateway were cut off from the other nodes, etcd and the store. The store answered them for 1.7 s, just after the first roll call of `force-recover --accept-data-loss`.
The command succeeded. The old side then acknowledged a takedown, and a strong query of the new side still showed the row. That breaks P14, in 9c5d3a5 too. It does not happen if the store stays away.

## Cause

One prompt listing counts as contact for 8 s, although failed listings in that time can miss the second roll call. The fix of bug 641 covers only slow listings and failed answers.

## Fix

The command records the epoch, and then keeps its last roll call open for longer than a node's contact lasts. So each node answers, or its contact lapses.
After a lapse a replica [stays cut off](../../internal/role/stream/record.go) until it has read its shard's record, which fences it.

## Cost

A recovery that gives up writes takes about 5 s longer. A node that answers only the last roll call makes the command refuse after the old log has been fenced. It must then be stopped or reconnected.
No format changed. The guarantee needs the new program on the node that runs the command and on the replicas.

## Tests

`test_force_recover_beside_a_majority_whose_store_comes_and_goes` and `TestANodeAnswersALongRollCallOrItsContactLapses`.
