# Bug 215: an import overwrote rows that were inserted with auto IDs while it ran

State: fixed

Found by: an independent tester of operations.

## How it showed

A collection with auto IDs was exported, and imported into another cluster that had given out auto IDs before. A client inserted 20 rows while the import ran.
They were given IDs that came later in the file, and the import **replaced all 20**. No fault was needed.

## Cause

A gateway avoids the keys that a collection has, but cannot see those that an import has yet to write. Only the collection's note of its last block of IDs kept it away from them.
A reservation read just the note's high bits, and passed over the note if the cluster's own counter had the same ones, as is likely in two young clusters.
The note is also incomplete: it does not tell of a spare block that was used while the store was down, or of keys that came from upserts.

## Fix

A [reservation](../../internal/storage/catalog/autoid.go) now begins at or after the exact end of the noted block. Before an import creates a collection with auto IDs, it also reads the file's column of keys,
and notes the highest. Reservations begin after that too. An interrupted import can be resumed as before.

Keys that are more than 2^47 beyond the noted block are disregarded. Clients chose those, and one such key could otherwise use up the cluster's IDs.
They could collide with a new ID only if the importing cluster's own counter had got that far, and stood just below one of them.

## Tests

`test_import_from_another_cluster_spares_rows_inserted_meanwhile`, which fails at b67bba4, and `TestAnImportedCollectionGivesOutNoKeyOfItsFile`.

## Cost

Such an import reads the keys twice, and its collection has one more note. The cluster's counter moves past the file's keys.
