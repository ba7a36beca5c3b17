# Bug 434: `import --dry-run` passes files that the import refuses

State: open

Found by: an independent test of the operator's tools (O9).

## How it showed, and its likely cause

- Kind: other promise. P95, P245.
- What happens: (a) an export with a partition that the target lacks (even if it has one of the same name); (b) a vector under the least norm in row 100,000. The real import writes 65,536 rows, and blames "row 34463" of no file.
- Cause: `checkMagnitudes` (internal/role/gateway/write.go) and `CheckPartitions` run only on the gateway, and number rows within the batch. Fix: run both in `record.builder.check`.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O9_dry_run_finds_the_row_that_stops_the_import`, expected to fail.
