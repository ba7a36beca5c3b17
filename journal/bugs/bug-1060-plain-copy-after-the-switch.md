# Bug 1060: A plain copy that lands after a checked switch undoes a takedown

State: fixed

Found by: an independent review of the known losses.

## How it showed

A key was deleted through the alias, and the alias was switched. A plain upsert of the old row to the successor's own name then put it back. No node failed.

## Cause

Only a switch compared plain copies with their originals. One that came later was taken for a new listing.

## Fix

Such a write is refused, and told to use the alias: see [late copies](../api/late-copies.md).

## Tests

`test_late_plain_copy_undoes_no_takedown` and `test_late_plain_copy_rule_ends_when_the_name_is_the_applications`.
