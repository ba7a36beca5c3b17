# Bug 1160: The audit says "erased" of a row that another collection returns

State: fixed

Found by: a trial of e5c8c0f2 as a new user.

## How it showed

After a change of model, a key was deleted through the alias and compacted. `tidewater audit` printed `erased`, and the old collection still returned the row.

## Cause

The mark was that of one collection's files.

## Fix

The look-up reads the key in every collection, names those that have it, and withholds the mark. [What the audit log proves](../log/what-the-audit-log-proves.md).

## Tests

`test_a_row_is_not_erased_while_another_collection_has_it` and `test_a_collection_that_cannot_be_read_may_have_the_row`.
