# Bug 179: a new collection held every earlier shard's record of last writes at once

State: fixed

Found by: the independent [review of the round's changes](../reviews/review-of-the-round.md).

## How it showed

A collection was created again with eight shards, so that each had the whole record. When it was created once more with another number, each replica of each new shard
held all eight copies on its disk at once. So the need was the product of the two numbers. For a record of 306 MB, going from eight shards to seven comes to 17 GB on each of three nodes, before the merge.
A replica without that room could never inherit, and writes to its shard would be challenged for good.

## Cause

A replica fetched the runs of all the earlier shards, and only then merged them. The merge also asked for free space of twice their sum.

## Fix

It [merges](../../internal/storage/lastwrite/inherit.go) as soon as it has fetched as much as its result so far, and then frees what it fetched.

## Tests

`TestInheritingHoldsFewOfTheEarlierShardsCopiesAtOnce`. No test shows it on real processes.

## Cost

A replica writes the result several times: once for each earlier shard if they all have the whole record, and otherwise a logarithmic number of times. It was not measured.
It still reads every earlier shard's copy from the store, and each new shard still [keeps the whole](../log/record-of-last-writes.md#what-it-costs).

## Review

See [the independent review](../reviews/review-of-the-last-fixes.md).
