# Bug 50: a gateway or follower with no store kept every write in memory

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A gateway and a follower lost the store while 1 GB was written and sealed. Both kept it all, and the gateway said that it was ready.

## Cause

For the follower, see [bug 49](bug-049-leader-without-store.md). A gateway trims its mirrors only up to its own oldest view. The only other
bound was 1 GiB for each shard, and readiness did not notice when that made the view unusable.

## Fix

A gateway that has been [stuck](../../internal/cluster/serving/stuck.go) on a view for 5 s keeps at most 192 MiB, over all collections, of writes that the
shards have trimmed. Beyond that it trims to the shards' floors, and counts the collection as unreadable until it opens a newer view. It is then
unready if another gateway can read it, and reports `collection_unavailable` with the cause. It still takes writes.
While no other gateway is up to date the bound is 1 GiB, and a stuck gateway tests twice a second whether the query nodes still serve its view.
Both came from a [review](../reviews/review-of-progress.md).

## Tests

`TestAStuckViewKeepsOnlyABudgetOfWhatTheShardsHaveTrimmed`, `TestReplicasThatCannotReadTheStoreTrimTheirLogs`, and
`test_node_that_loses_the_store_has_bounded_memory`.

## Cost

Such a gateway stops answering reads after 192 MiB of writes, or 1 GiB if no other is up to date, where it used to go on for 1 GiB a shard.
One new call between gateways (protocol version 29). Speed was not measured.

## Review

See the [independent review](../reviews/review-of-progress.md) of these fixes.
