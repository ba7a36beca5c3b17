# Bug 300: after a staging copy was emptied by bans, a second restore succeeded with no rows

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

The first restore in place warned and exited with 3. The collection was dropped and restored again, which gave 0 of 10 rows, no warning and status 0.

## Cause

A ban counted as the collection's own if it was in that name's ledger, and the first restore had put it there.

## Fix

A ban records the name under which it was made, and a restore goes by that. No release has stored bans without it.

## Tests

`make regression ONLY=300` fails without the fix.

## Cost

A few bytes for each call that bans.
