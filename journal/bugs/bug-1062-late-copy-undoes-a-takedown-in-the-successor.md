# Bug 1062: A late plain copy undoes a takedown that was made after the switch

State: fixed

Found by: an independent review.

## How it showed

A key was deleted through the alias after the switch. A plain copy of it then landed, and the row was back.

## Cause

The fix of bug 1060 asked only whether the original had ended, and that still lived.

## Fix

The copy is also refused if the successor has a delete of the key on record, unless the original's [stamp](../api/row-stamps.md) shows a listing since the last switch.
An edit of the original is no listing. It needs cluster version 36.

## Tests

`test_late_plain_copy_undoes_no_takedown_in_the_successor`.
