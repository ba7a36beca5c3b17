# Bug 1061: A first switch by a rename, or to a collection with its own alias, undoes edits

State: fixed

Found by: an independent review.

## How it showed

A row was marked as sold, and copied with only its key, vector and version. The switch passed, and the row was on sale again.

## Cause

Such copies are ordinary partial updates, which take nothing from their originals. The switch still trusted their versions.

## Fix

The result of such an edit gets [a stamp](../api/row-stamps.md) only if what it left out matches the original. The switch names any other.

## Tests

`test_first_switch_with_ordinary_edits_as_copies_undoes_no_edit`.
