# Bug 1330: After a canary, a repeated plain copy renews a row that expired in the successor

State: fixed

Found by: the author of the cure of [bug 1323](bug-1323-repeated-copy-after-a-canary.md).

## How it showed

After a canary's switch, a key was listed in the old collection and copied. An edit through the canary made the row expire, and the copy was sent again. The row was back.

## Cause

A listing since the switch excused everything in the successor but a later takedown.

## Fix

It [no longer excuses a row that was written after it](../api/late-copies.md#a-repeated-copy-after-a-canary), whether or not that has been purged.

## Tests

`test_repeated_plain_copy_after_a_canary_renews_no_expired_row`, and `TestADryRunOfACopyListsAKeyThatWasWrittenSince`.

## Cost

The copy of an expired key makes a dry run. If the listing is over 25 hours old, the record of writes may be too thin to tell, and the copy is refused. It needs cluster version 37.
