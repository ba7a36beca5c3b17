# Bug 243: a log that may still be needed kept deleted rows on a node without the stream role

State: fixed

Found by: an independent tester of the operators' commands. This is what remained of [bug 242](bug-242-files-of-a-role-given-up.md).

## How it showed

One of only three stream nodes was restarted without that role. No node could take its place, so its log was kept, with the bytes of rows that were deleted later.
So was a log whose shard had been forced into a new epoch, one that was damaged, and one whose replica had joined since its last checkpoint.

## Cause

Only a running replica trims a log, and nothing proves that such a log can be deleted whole: it may hold the only copy of an acknowledged write.

## Fix

| Option | Outcome |
|---|---|
| Refuse to start until the node has been drained | The bytes stay on the disk, and the node's other roles are lost too. A drain is refused when there is no spare. |
| Teach the sweeper of bug 242 more cases | It cannot trim a log that is still needed, and it repeats the replica's own rules for leaving. |
| **Keep the role while there are logs** | Chosen. |

A node that has logs runs them whatever `--roles` says, and registers as *retiring*. The coordinator moves its replicas away as it does a drained node's, and gives it no others.
It still lists the stream role, so that `force-recover`, drops and the leaders' survey all consult it. The sweeper is gone.

## Tests

`test_log_that_no_node_can_replace_loses_a_deleted_row`, `TestARetiringNodeLosesItsReplicasAndGainsNone`, and those of bug 242.

## Cost

Such a node does a stream node's work until it has been replaced, and reports `logs_left_behind` meanwhile. It lists the role until its next start.
