# Bug 677: A collection's own exports are refused together after a lowered limit

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A row is longer than a `max_length` that was lowered later. Each of two exports can be imported into their collection. One import of both is refused.

## Cause

`Import.options` accepts such rows only if `Data.Collection` is set, which it probably is not for several files.

## Fix

Rows count as accepted before if every file is an export of the target.

## Tests

`test_own_exports_import_together_after_a_lowered_limit`.

## Cost

None.
