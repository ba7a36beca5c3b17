# Bug 290: a damaged manifest hid another cluster's takedowns

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

A row was taken down in a second cluster's copy, which was backed up once. That manifest was cut short. A restore in the first cluster had the row, and gave no warning.

## Cause

Damaged manifests were skipped, on the argument that what they covered shows as a gap. That holds only for a collection which something else tells of. [Bug 270](bug-270-failed-read-after-a-rollback.md) had closed this for a manifest that cannot be fetched.

## Fix

A damaged manifest is a gap, unless the backup had read it, or its remaining text shows it to be unrelated or of one of this cluster's collections.
Consent for every damaged manifest would have undone the fix of bug 118.

## Tests

`make regression ONLY=290` fails without the fix.

## Cost

A manifest that is too short to name its cluster can need consent until its folder is deleted.
