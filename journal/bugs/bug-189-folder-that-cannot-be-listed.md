# Bug 189: a replica whose folder could not be listed was never replaced

State: fixed

Found by: the work on bug 178.

## How it showed

[Bug 178](bug-178-other-errors-of-a-log-file.md) left this case. A follower came back with a file in place of one shard's folder. It reported `log_not_open`, but the shard stayed at two working replicas
although there was a spare node, which broke P63 of [the promises](../../test/promises/promises.md).

## Cause

The node's probe of its disk succeeded and its other replicas worked, so the coordinator saw neither a failed disk nor an isolated node.

## Fix

A folder that cannot be listed now [counts as a failed disk](../../internal/role/stream/disk.go), as a log that cannot be written does. A shortage of descriptors, memory or space does not count.
The replica does not start afresh, since the folder may hold the best log. Its files are left alone, and force-recover still refuses to act without consulting it.

## Tests

`test_replica_whose_folder_cannot_be_listed`, which fails at 2bde2fa, and `TestAFolderThatCannotBeListedCountsAsAFailedDisk`.

## Cost

All that node's replicas are moved to spare nodes, and it is given no others until an operator has repaired or removed the folder. If too few stream nodes are left, no collection can be created meanwhile.

## Review

See [the review of bugs 185 to 189](../reviews/review-of-bugs-185-to-189.md). This fix caused [bug 212](bug-212-bad-folder-stops-other-repairs.md).
