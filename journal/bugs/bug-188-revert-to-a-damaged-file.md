# Bug 188: undoing a view can give up the only sound copy of a damaged file

State: fixed

Found by: an independent review of the fix of bug 150.

## How it showed

A review of [bug 150](bug-150-store-put-back-just-before-a-view.md) saw this by reading, and a unit test shows it. It takes two faults at once. The store loses a view's new file as that view is published,
and a file of the view before is damaged in the store. The coordinator reverted to that earlier view, which makes the query nodes discard their rows. They could then neither load the damaged file nor mend it.

## Cause

The coordinator checked only that the earlier view's files were listed, and that the undone view had not replaced one which it knew to be damaged.

## Fix

Before a revert, the coordinator now [reads the earlier view's files](../../internal/role/coordinator/planner/store.go) against their checksums, beginning with those that have been reported. If one is damaged it does not revert,
and both files are mended from the query nodes.

The check has no time limit, so it holds at any size. A file whose read gives an error is read again, and the files already checked are not. If a whole round
checks no further file, the coordinator reports the error and starts afresh. It neither reverts nor goes on until it knows, and the logs keep the rows meanwhile.

A file that is damaged after it has been checked, and before the query nodes have loaded it again, still loses its rows. So does one that is damaged while they restart.

## Tests

`TestAViewIsNotUndoneForOneWithUnreportedDamage`, `TestAViewIsNotUndoneForDamageThatTakesLongToFind`, `TestAViewIsUndoneHoweverLongTheCheckTakes` and
`TestAFileThatCannotBeReadIsNeitherSoundNorDamaged`. They run on a simulated clock. No large collection was tried on real processes.

## Cost

Before a revert, the coordinator reads the whole collection, eight files at a time. That time was not measured. Meanwhile that collection is not sealed, so its inserts are refused once its backlog is full,
and the regions of a query node that fails are not reassigned. A file that can never be read keeps it so, until it is repaired or deleted from the store. The error names the file.

If a file is damaged and the query nodes are lost before they have mended it, the rows of the view's missing file are now lost too. No format changed.

## Review

The first fix gave up after 10 s, and passed over a file whose read gave an error. In both cases it then reverted, which could still lose rows.
[An independent review](../reviews/review-of-bugs-185-to-189.md) removed the limit, at the cost above.

A second review read that change. Each request still has a deadline, and a drop or a change of coordinator ends the check. There is no pause between rounds, so an outage in which every read fails
makes the check begin again from the first file. A collection that takes longer to read than the time between such outages stays unsealed until the store is steadier.
