# Bug 245: a second import overwrote rows that had been inserted with auto IDs since the first

State: fixed

Found by: an independent tester of the fix of bug 215.

## How it showed

A collection was exported and imported into another cluster, and each cluster then took 20 inserts. A second export was imported into the same collection, and replaced all 20 of the new cluster's rows.
The fix of [bug 215](bug-215-import-overwrote-auto-ids.md) caused this, and no release had it.

## Cause

An import into an existing collection with auto IDs was taken for a resumed one if the two definitions had the same notes. After that fix both clusters went on from the same ID, so their notes could become equal again.

## Fix

An import notes a digest of its file's keys. The collection then takes only a file with those keys, or its own export. So an import can now also be resumed after a client has inserted rows, which used to be refused.

## Tests

`test_second_import_spares_rows_inserted_since_the_first`.

## Cost

One more note, and a resumed import reads the file's keys twice.

## Review

An independent tester found that the digest alone let in another collection's export with the same keys, as two collections made by 624ed7e can have. It replaced every row.
The file must now also be of a collection with the same time of creation, which `TestAnImportedCollectionGivesOutNoKeyOfItsFile` checks.
Two collections that aa893e9 had imported from one file could also take each other's exports. Their times of import now tell them apart: `TestTwoImportsByAnOlderProgramDoNotTakeEachOthersRows`.
An import that an older program began, from the export of a collection that was itself imported, therefore cannot be resumed after the upgrade.
