# Bug 431: One held row of a dropped partition blocks a release

State: open

Found by: an independent test of the operator's tools (O8).

## How it showed, and its likely cause

- Kind: other promise. P114 (a release skips what it cannot write, and is repeatable).
- What happens: after `drop_partition` in the restored collection, `--release-deleted-in staging` fails with "a row's partition has been dropped", naming no row, and releases none of the 9 rows in `_default`. It fails each time.
- Cause: internal/api/backup/release.go `writePending` does not filter by the target's partitions, and `catalog.CheckPartitions` refuses the batch. Fix: skip and count such rows.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O8_release_passes_over_rows_of_a_dropped_partition`, expected to fail.
