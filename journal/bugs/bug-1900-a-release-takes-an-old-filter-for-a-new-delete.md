# Bug 1900: A release takes an old delete by filter for one made since the restore

State: fixed

Found by: the fuzzer, with seed 7, in CI. It came with "backup: a restore under a name holds the rows that the name keeps down".

## How it showed

A restore held seven rows for deletes in an earlier, unrelated holder of the target's name. `--release` wrote none of them, and said that their keys had been written or deleted since the restore. They had not.
The rows stayed in the backup and on the list, but no command could release them. The fuzzer's "349 rows of 364" also counts rows that were allowed to be absent.

## Cause

A related copy's delete by filter counts as a delete of the rows that the copy may have held, which are those with an earlier delete.
A restore works that out before it reads what the target's name keeps down, so it found no earlier delete of these rows, and settled nothing for the filter.
A release starts from the stored list, which has the name's deletes. So it did apply the filter, which was six seconds older than the restore, and took the unsettled delete for a new one.
The fuzzer was right, and has not changed.

## Fix

In a release by key, a filter from before the target opened does not count against a row that is [held only for the name](../../internal/api/backup/filters.go). An erased filter of that age already stops no such release. A later filter still stops it.

Two wider fixes were not taken. Reading the name's deletes first would change what restores list, and hold a row for a filter that is older than the row.
Passing over every old filter would also pass over one that is made during the load, for any held row. That now happens only for these rows, and only if the operator names their keys.

`--release-deleted-in` is unchanged. It still skips such a row, since the filter may have been a takedown in a collection that it does not name, and its message still says "since the restore". Release the row by its key.

## Tests

`TestOnlyALaterFilterStopsTheReleaseOfARowThatTheNameKeepsDown`. On a copy of the failed run's cluster, the old program released none of the seven rows, and the new one all.

## Cost

One more pass over the matched deletes for each related copy whose filters may cover held rows. No message or stored format has changed.
