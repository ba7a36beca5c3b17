# Bug 1080: a row that was upserted with no partition survived its partition's drop

State: fixed

Found by: an independent review of the known losses.

## How it showed

A row was inserted into `uk` and upserted with no partition. After `drop_partition("uk")` it still showed.

## Cause

The upsert moved the row to `_default`, silently.

## Fix

From cluster version 36 it [keeps the partition](../api/upserts-keep-partitions.md).

## Tests

`test_upserted_rows_go_with_their_partition`, `test_upsert_undoes_no_move_that_overtakes_its_read` and `TestAnUpsertInheritsFromTheRowsAtItsPlaceInTheLog`. The fuzzer upserts such rows before it drops a partition.

## Cost

A read for each such upsert, in collections with partitions.
