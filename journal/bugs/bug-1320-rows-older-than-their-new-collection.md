# Bug 1320: A name passes to rows that were read, and taken down, before their collection was created

State: fixed

Found by: the author of the rule for names, who had kept it as a known issue.

## How it showed

An application read a name's rows, and one was taken down. It then created a collection, inserted the rows and switched to it. The row was back.
The same happened if it wrote them to a restored copy, or to an earlier holder before a switch back.

## Cause

A move checked only the takedowns since the next holder was created, was restored, or last had the name.

## Fix

It checks [every takedown on record](../api/a-name-keeps-its-takedowns.md#how-far-back) whose key the name has not listed again.

## Tests

`test_old_rows_in_new_collections.py`, and the step `copyOldRows` of the model in `test/takedowns`.

## Cost

A rebuild cannot list a taken-down key again by itself. Every move reads the name's whole record of deletes, and is refused if part of that is lost.
