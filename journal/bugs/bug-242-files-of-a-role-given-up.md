# Bug 242: a node that was restarted without the stream or query role kept deleted rows' bytes for ever

State: fixed

Found by: an independent tester of the operators' commands.

## How it showed

A node that held log replicas was restarted with `--roles gateway`, without a drain, and rows were deleted. After the limit for erasure its old logs still had them.
The node was ready, and `tidewater status` showed no problem.

## Cause

Only the stream role trims or discards logs, and only the query role empties its folder of vectors. Without the role, nothing looked at its folder.

## Fix

A node without the query role [removes that folder](../../internal/role/query/leftovers.go), which has only copies.

A node that has logs but not the stream role checked them every 5 s, until the fix of [bug 243](bug-243-needed-log-without-the-stream-role.md) replaced that. It removes a log if its collection has been dropped, or if both of these hold:

- The catalog no longer places the shard on this node.
- The store's record of the shard's members is of the log's own epoch, is later than the members that the log knows, and lacks this node. A running replica drops its log on the same evidence.

Any other log may hold the only copy of an acknowledged write, so it is kept, and the node reports `logs_left_behind`. That lasts if no other stream node can take its place, if the shard has since been forced
into a new epoch, or if the log is damaged or never became a member's. The rows then stay until the operator gives the node its role back, which is the open [bug 243](bug-243-needed-log-without-the-stream-role.md).

## Tests

`test_node_that_gives_up_the_stream_role`, `test_log_that_is_still_needed_outlasts_the_stream_role`, `test_node_that_gives_up_the_query_role` and `TestOnlyALaterRecordOfTheSameEpochShowsARemoval`.

## Cost

Such a node is `degraded` until its logs have been replaced. Meanwhile it reads the record of each shard that has left it, every 5 s.
