# Bug 351: just after a change of model, a write acted on a row's earlier version

State: fixed

Found by: the fix of bug 331, which documented it and left it. No release had it. It was a bug of [a design that stayed in history](../api/copies-owed-at-a-switch.md), and the code and tests named here are in e5c8c0f2.

## How it showed

A row was edited, and the alias was switched before the edit's copy landed. A delete by filter then missed the row if only the edit matched, and removed it if only the earlier version did.

The test of the fix found a third form, which nobody had documented. A partial update raised the earlier version's number, so the copy was skipped and an acknowledged edit was lost for good.

The independent promise check found a fourth, which the first fix had missed. A delete that looks like a retry is acknowledged if no row matches, and that shortcut read only the new collection.

## Cause

Only the application knew that a copy was owed.

## Fix

For an hour after a switch, a write that depends on a row's values compares its version with the original's. See [the options](../api/copies-owed-at-a-switch.md).

## Tests

`TestNamesThatMove/no_write_acts_on_an_outdated_copy`, and `test_a_delete_by_filter_that_looks_like_a_retry_covers_owed_copies`.
