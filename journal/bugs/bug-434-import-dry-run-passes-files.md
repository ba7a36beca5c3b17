# Bug 434: `import --dry-run` passes files that the import refuses

State: fixed

Found by: an independent test of the operator's tools (O9).

## How it showed, and its cause

- Kind: other promise. P95, P245.
- What happens: (a) an export with a partition that the target lacks (even if it has one of the same name); (b) a vector under the least norm in row 100,000. The real import writes 65,536 rows, and blames "row 34463" of no file.
- Cause: `checkMagnitudes` (internal/role/gateway/write.go) and `CheckPartitions` run only on the gateway, and number rows within the batch.

## Fix

The command applies both rules as it builds each row, in a dry run too. The error names the file and the row.

## Tests

`test_O9_dry_run_finds_the_row_that_stops_the_import`.

## Cost

None measured. Both checks end at a row's first value, as a rule.
