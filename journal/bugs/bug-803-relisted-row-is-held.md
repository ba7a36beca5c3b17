# Bug 803: A restore holds a row that was listed again in a related collection

State: open

Found by: an independent review, as part of K13.

## How it showed

A row was taken down in a collection, and then listed again in its copy. A new backup of the copy was restored under the original's name. The row was held, with a warning, until it was released by hand.
A row that is listed again in the collection that deleted it is restored.

## Cause

Under [the restore rule](../handoff/restore-rule.md), no write overrules another collection's delete.

## Fix

One change was built and undone: hold no row for a delete that its backup knew of. This bug's case passed.
But restores then brought back, with no warning, rows that had been taken down and never listed again. Both tests named `…IsHeldForRelease` failed.

The design before the rule ordered such writes and deletes, and undid takedowns after rollbacks (bugs 246 and 247).

A narrower rule was weighed, and not built: a backup could mark a delete as applied if the cluster's own record has a later write of its key.
But an edit of the copy's old row looks the same as a relisting, and `TestARowThatWasWrittenAfterItsTakedownIsHeldForRelease` requires such a row to be held.

## Tests

`test_restore_keeps_a_relisted_row_without_a_release` is expected to fail. It has the requirement that the tests of bugs 149, 218 and 264 gave up (K64), for one cluster with no fault.
