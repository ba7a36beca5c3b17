# Bug 352: a renewal whose copy spanned both its old expiry and the switch was lost

State: fixed

Found by: the fix of [bug 333](bug-333-row-renewed-at-last-moment.md), which documented it and left it. No release had it. It was a bug of [a design that stayed in history](../api/copies-owed-at-a-switch.md), and the code and tests named here are in e5c8c0f2.

## How it showed

As in bug 333, an auction that had been extended in time was missing from the new collection.

## Cause

The rules for copies, and the late purge that they need, ended at the switch, though a copy is allowed an hour.

## Fix

Both last until an hour after the switch. Expired rows are still hidden at once, and are erased up to an hour late for that much longer.

## Tests

`TestNamesThatMove/no_write_acts_on_an_outdated_copy/a_renewal`.
