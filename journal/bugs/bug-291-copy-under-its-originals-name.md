# Bug 291: a copy restored under its original's name undid a later namesake's takedowns

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

A collection was copied, created anew with another shard count, and loaded again. A row was taken down in it. The copy was then restored under that name, and had the row, with no warning.

## Cause

Collections were related by root or by the backup's name. The new collection had neither, although a backup of the original would have counted it.

## Fix

When the target has the name of the backup's root, every collection of that name is related.
Counting every namesake of any target was rejected: a staging name serves several collections, whose equal keys are different rows.

## Tests

`make regression ONLY=291` fails without the fix.

## Cost

Such a restore needs consent if a namesake's record has expired and no backup has it.
