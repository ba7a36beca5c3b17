# Bug 288: `--replay-until` brought back a banned row while its collection was stalled

State: fixed

Found by: [an independent review](../reviews/review-of-the-restore-rule-and-bans.md).

## How it showed

A key was banned, and its shard lost its majority before the next seal. A restore with `--replay-until` exited with 0, and had the row.

## Cause

Bans had no gaps of their own, and relied on those of deletes. `--replay-until` cuts those off.

## Fix

A stalled collection now gives a gap of bans too. The option's warning also names the bans of another cluster that are in no backup. Those need no consent, as the guide's limits say.

## Tests

`make regression ONLY=288` fails without the fix.

## Cost

Such a restore needs consent.
