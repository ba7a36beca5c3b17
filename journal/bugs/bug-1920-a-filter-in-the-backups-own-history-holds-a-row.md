# Bug 1920: A delete by filter in the backup's own history is listed as a reason to hold a row

State: fixed

Found by: the fuzzer, with its weight of restores raised from 1 to 120. Each of the first eight such runs failed, with this pattern in its list of held rows. Seed 170431437 took 20 s.

## How it showed

A copy was restored under the name that its rows were first written to, and held some rows for deletes under that name, as it should.
`--list-held` also said that they were deleted under the backup's own name, before the backup, in which they were live. That collection had never deleted those keys.
The warning counted the rows under the wrong name, and `--release-deleted-in` with the right one released none of them. No row came back that should have stayed down.

## Cause

A restored copy's delete by filter counts as a delete of the rows that the copy may have held. A backup marks the earlier deletes under its name as its own history, but only those in the record of keys.
So a filter in an earlier, dropped holder of that name was always news to a restore, and counted against any row that had a still earlier delete which the backup did not know of.

## Fix

A restore already passed over the filters of the backed-up collection. It now also [passes over](../../internal/api/backup/filters.go) those of a collection that had the same name, if the backup saw it dropped.
Its rows were live under that name after those filters. If a rollback has undone that drop, the filters count as before. The fuzzer was right, and has not changed.

We first meant to let the fuzzer's model release such rows. But the documented rule says that the deletes under a collection's name are its own history, so the product was wrong.

## Tests

`TestAFilterInTheBackupsOwnHistoryHoldsNoRow`.

## Cost

None. No message or stored format has changed.
