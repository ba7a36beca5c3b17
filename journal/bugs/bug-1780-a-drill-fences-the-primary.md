# Bug 1780: The last step of a drill fences the live primary for good

State: fixed

Found by: [an independent review](../reviews/review-of-the-standby.md), by following the guide.

## How it showed

After `promote --drill`, the guide's step 5 had the primary refuse every read and write. Nothing undoes that.

## Cause

`repeat-takedowns` always fenced. Only `promote` knew that this was a drill, and it recorded nothing.

## Fix

`promote` [records](../../internal/storage/standby/promote.go) a drill in the standby's store, before it changes anything else. The new cluster tells `repeat-takedowns`.

## Tests

`test_a_drill_repeats_takedowns_and_keeps_both_the_primary_and_what_was_sent_again`.

## Cost

None.
