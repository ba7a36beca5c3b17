# Bug 856: `tidewater status` calls a working shard stalled if its disk is slow

State: fixed

Found by: one failure of `TestDeletesDuringARestoreHold`.

## How it showed

The command showed two of four shards as `STALLED`, and exited with 1. Their node was ready, and its log shows commits of 0.1 to 0.4 s.

## Cause

A shard counted as stalled if its newest entry was a second old. A tick is stamped up to 0.2 s early, and is the newest until the next has been synced. So syncs of 0.4 s are enough.
By reading, a shard that had just woken looked stalled too.

## Fix

The leader of such a shard is watched for up to 2 s. The shard is stalled only if no newer entry commits.

## Tests

`TestStatusTellsASlowDiskFromAStalledShard` has syncs of 0.6 s, and then one that hangs.

## Cost

The command and the console take 2 s longer while a leader commits nothing. A shard with no leader is reported at once.
