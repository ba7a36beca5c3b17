# Bug 264: after a rollback of whole machines, a restore can leave out a row that was listed again

State: fixed by [the restore rule](../handoff/restore-rule.md). The row is held, named and listed, and `--release` writes it. The tests now require all of that. The rest of this file describes the design that the rule replaced.

Found by: an independent tester of the fixes of bugs 246 and 247.

## How it showed

The fix of bug 246 caused both cases. In each, a row was taken down in a collection and listed again in its copy, and a backup of the copy was restored under the original's name.

- The machines were rolled back, backed up and put forward again. The next backup had the row, and its restore in another cluster **left it out and listed no key**.
- One rollback lost an unrelated write that a backup had copied, and the record of the relisting then expired. The restore left the row out, with a warning.

## Cause

A backup disowns all the writes that an earlier one copied if it finds that one of them was lost. It also inherits that verdict from a backup that was made during a rollback, and does not check it again.

## Fix

None was tried. The fix of bug 246 was kept, because without it a restore silently undoes a takedown, and here the backup still has the row. Delete a backup that was made during a rollback before the next one is made.

## Tests

`test_relisted_row_survives_a_rollback_that_was_undone` and `test_relisted_row_survives_a_rollback_after_its_record_expired` are expected to fail.

## Cost

None.
