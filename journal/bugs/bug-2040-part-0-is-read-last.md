# Bug 2040: An import read a folder's part 0 last

State: fixed

Found by: an independent test of the operator's tools (O1), and again by recreating public reports (W1). Earlier releases have it too.

## How it showed

Spark, Arrow and DuckDB number their parts from zero. Both kinds of import read `part-00000` after the others, and reported success. Beside `vector.npy`, every row got the vector of another. A key that was in several parts kept its oldest row.

## Cause

Names were sorted by `collate.Numeric`, which gives the number zero a length of no weight. No test had a part 0.

## Fix

[One function](../../internal/storage/dataset/order.go) sorts the whole paths for both kinds. It follows their bytes, as Arrow and pandas do, except that numbers go by value. Digits in a UUID are no number, since Arrow names some parts by UUIDs and reads them by their bytes. Arrow reads `part-10` before `part-2`, but writes them in the order of their numbers, and the guide has always promised that one.

The new order would have caused a new bug. 9f9d0494 knows an import with auto IDs by a hash of each batch and of all before it, so a repeat after the upgrade added every row again, even one that had been taken down. An upgrade step was considered, but a nightly job reads no changelog. Such an import now [asks whether its first batch is on record](../../internal/api/backup/import_order.go) in the former order, and if so keeps that order. Rows without keys replace none, so either order is right for them. That is not done beside arrays, where the former order was wrong.

With keys, a `--skip` that an earlier release printed fails its checksum if the order has changed, and the import must start again. A bare count cannot be checked.

## Tests

`TestBothKindsOfImportReadPartsInOrder`, and `test_an_import_of_a_folder_gives_the_rows_that_pandas_reads`, which generates layouts for both kinds. `test_a_folder_with_auto_ids_is_not_imported_twice_across_the_upgrade` fails with the new order alone.

## Cost

Names that differ in case or punctuation may change places too. An import with auto IDs of a folder whose order has changed reads one more batch, and makes one more call.
