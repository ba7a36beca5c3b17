# Bug 286: a stuck restore with string keys could not be resumed after a ban

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

The original stalled as its copy opened. Repeating the restore failed, even with consent, with the error that it was meant to clear.

## Cause

The command imported the bans before it resumed. For string keys that needs a scan, which is a read, and reads were waiting for the resumption.

## Fix

The gateway's catch-up copies the bans, as for [bug 285](bug-285-bans-as-a-copy-opens.md), and finds their rows without a read. The command's step is gone.

## Tests

`make regression ONLY=286` fails without the fix.

## Cost

None.
