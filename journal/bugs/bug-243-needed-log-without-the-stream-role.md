# Bug 243: a log that may still be needed keeps deleted rows on a node without the stream role

State: open

Found by: an independent tester of the operators' commands. This is what remains of [bug 242](bug-242-files-of-a-role-given-up.md).

## How it showed

One of only three stream nodes is restarted without that role. No node can take its place, so its log is kept, with the bytes of rows that are deleted later.
So is a log whose shard has been forced into a new epoch, and one that is damaged or never became a member's.

## Cause

Only a running replica trims a log, and nothing proves that such a log can be deleted whole: it may hold the only copy of an acknowledged write.

## Fix

None has been tried. The node would have to run a replica although its operator took that role away. It reports `logs_left_behind`, and `tidewater status` exits with 1.
Give it the role again, and drain it before taking the role away.

## Tests

`test_log_that_no_node_can_replace_loses_a_deleted_row` is expected to fail.

## Cost

None.

## Review

An independent tester of bug 242's fix found two more logs that are kept, although they are not needed: that of a replica which had joined since its last checkpoint, and that of a survivor of a forced recovery.
The node reports both. By reading, it goes by the checkpoint's members, and should go by the log's committed ones. That was not changed, since it decides which files are deleted and there was no time to have it attacked. Neither case has a test.
