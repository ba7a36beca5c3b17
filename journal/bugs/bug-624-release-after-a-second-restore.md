# Bug 624: A release after a second restore undoes a ban by filter

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

A seller was banned by filter in a restored c that held some of that seller's rows. It was dropped and restored again, and `--release-deleted-in staging` brought those rows back.
9c5d3a5 does the same.

## Cause

A filter cannot find a held row, so the record of takedowns lacks its key. Bug 427's filters went with their collection, and only its own releases read them.

## Fix

The filters outlast a drop, and carry their times. Every restore and release tests the related collections' filters against the rows that those may have held, and counts each match as a delete made there.
So `--ignore-deletes-in`, `--replay-until` and a release by key treat it like any other delete.
Copying the filters to the new collection would have been shorter. But a restore with `--ignore-deletes-in staging` would still have brought the rows back, and no row could have been released by its key.

Backups do not copy the filters, which may quote a row, and they are erased a horizon and a day after their collection opened. A release by name reports those that it cannot read as a gap, which needs consent in the same cluster.
A restore with `--ignore-deletes-in` does not report them.

## Tests

The cases of bug 624 in `test_reruns_and_restores_finds.py`.

## Cost

A drop no longer erases the filters early. A restore reads its backup once more for each related collection that has filters, if any row is in doubt.
