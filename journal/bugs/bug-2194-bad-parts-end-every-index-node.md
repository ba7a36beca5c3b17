# Bug 2194: A folder of bad parts ends every index node, and its job does not fail

State: fixed

Found by: an independent test of the fixes to imports. The fix of bug 2046 does not cover it.

## How it showed

Three files that each needed more memory than a node had ended three index nodes within 3 s. The job stayed at 1%.

## Cause

[The coordinator](../../internal/role/coordinator/import_tasks.go) starts all the tasks at once, and counts the losses of each apart.

## Fix

A stage also counts the processes lost on any of its tasks since one last succeeded. After a loss, tasks run one at a time, the lost one first, until one succeeds. The job fails if no index node is left and two of those lost are still down after 15 s. Test: TestLossesOnDifferentPartsSlowAStageAndFailItIfNoNodeIsLeft.

A job also fails if every index node (two or more) is killed for another reason while it reads files, and they stay down for 15 s. After a loss, no task starts beside a running one until one succeeds. The first tasks still start together, so bad parts can still end every index node once (known issue). The bound on deaths with restarts is by reading only.

## Tests

`test_parts_that_end_every_index_node_fail_their_job`.
