# Bug 1323: After a canary, a repeated plain copy undoes a takedown in the successor

State: fixed

Found by: the author of the check of late copies, who had kept it as a known issue.

## How it showed

After a canary's switch, a key was listed in the old collection and copied. It was taken down through the canary, and the copy was sent again. The row was back.

## Cause

Any original that had been listed since the switch excused every delete in the successor.

## Fix

Such a listing [stores the time in the successor's logs](../api/late-copies.md#a-repeated-copy-after-a-canary), and excuses only the takedowns before that.

## Tests

`test_repeated_plain_copy_after_a_canary_undoes_no_takedown`.

## Cost

Two bytes a row in the old collection. After a switch, each listing there waits for a barrier in the successor, and a copy of a deleted key makes a dry run. Neither was timed. It needs cluster version 37.
