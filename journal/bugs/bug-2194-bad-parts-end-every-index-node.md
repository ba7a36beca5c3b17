# Bug 2194: A folder of bad parts ends every index node, and its job does not fail

State: open

Found by: an independent test of the fixes to imports. The fix of bug 2046 does not cover it.

## How it showed

Three files that each needed more memory than a node had ended three index nodes within 3 s. The job stayed at 1%.

## Cause

[The coordinator](../../internal/role/coordinator/import_tasks.go) starts all the tasks at once, and counts the losses of each apart.

## Fix

None yet. It could count them for the job too, and run the first scan alone.

## Tests

`test_parts_that_end_every_index_node_fail_their_job`.
