# Bug 1000: A switch to a restored copy undoes takedowns

State: fixed

Found by: an independent review of the open losses (N1).

## How it showed

A collection was restored under another name, a row was taken down through the alias, and the alias was switched to the copy. The row was back, with no fault and no warning.

## Cause

A restore reads deletes until it ends, and a switch carried over only bans.

## Fix

[A name keeps its takedowns](../api/a-name-keeps-its-takedowns.md). The copy holds those rows before it takes the name, and `restore --release` can bring one back.

## Tests

`test_a_restored_copy_holds_the_rows_for_release`, and the other cases of this bug in `test_name_takedowns.py`.

## Cost

A switch that has rows to hold scans the copy's keys. A copy that was restored before the horizon is refused.
