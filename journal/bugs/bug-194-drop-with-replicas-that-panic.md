# Bug 194: a collection whose log replicas panic at every start cannot be dropped

State: fixed

Found by: the independent [review of the fixes to takedowns](../reviews/review-of-takedown-fixes.md).

## How it showed

[A review](../reviews/review-of-takedown-fixes.md) saw this by reading. A failpoint made all three replicas of a shard panic whenever they started. A drop then failed, as P50 of [the promises](../../test/promises/promises.md) says it must.
But the documented remedy failed too: `force-recover --accept-data-loss` ended with "0 of 1 shards are working", and the collection was still there after a drop. So its name stays taken, and its rows stay in the store.

It takes a second bug to cause such a panic, and none is known.

## Cause

A drop is a takedown of every row, so it is [committed in each shard's log](../../internal/cluster/fence.go) before the collection leaves the catalog. That is how it binds gateways and replicas that cannot read the catalog,
and how the last deletes reach the record that restores consult. A forced recovery starts the same replica code, which panics again.

## Fix

If a shard has not confirmed a drop within a second, its nodes are asked why. When a majority answers, and some replica keeps panicking, the drop [closes the log](../../internal/cluster/close_log.go) in place of committing to it.

1. Each node checks that the catalog marks the drop, puts a file named `closed` in the log's folder, and stops the replica. That file keeps it stopped after a restart.
2. Their reports must show a majority with intact logs, by the rule that `force-recover` uses. So nothing more can commit, and the best log has all that did.
3. The node with that log stores its deletes and bans. It only decodes the entries, since applying them may be what panics.
4. The drop waits until every lease has ended.

Two other designs were not built. A command that skips the logs with the operator's consent would lose takedowns that the files still hold. Having every replica store its own tail would let a shorter log's file win.

A log that cannot even be decoded is not given up silently. The drop stays unfinished, and [the manual](../../docs/operate/recovery.md#dropping-or-changing-a-collection) says how to give up its takedowns.

## Tests

`test_drop_of_a_collection_whose_replicas_always_panic`, and `test_drop_of_replicas_that_panic_keeps_their_unsealed_takedowns`, with all three nodes and with the leader's dead.
Three more drops, of three shards, were each tried once and finished: with two replicas of three panicking, with every node restarted after the logs were closed, and by the manual's remedy.

## Cost

Such a drop takes about 4 s, and 12 s more if one of the nodes is paused. A delete whose outcome was unknown counts as made. There are three new calls, behind cluster version 34.
