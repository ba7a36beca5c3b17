# Bug 1747: After a promotion, a name that had just moved lacks its old bans

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md).

## How it showed

A key was banned under an alias, and that was sealed and copied. The alias was switched, and the standby was promoted before the next seal. The new cluster took the banned key through the alias, until `repeat-takedowns` ran. A rename did the same.

## Cause

A standby has the newest catalog, and so the move. The bans that the move gave the new holder were still only in its logs.

## Fix

The copier waits for the new holder's seal, as for [bug 1781](bug-1781-a-standby-has-a-name-without-its-rows.md). The first cure had the new cluster copy the earlier holders' bans again. That missed a holder which had been dropped, and has been removed.

## Tests

`test_a_name_that_moved_after_the_last_seal_keeps_its_bans`.

## Cost

That of bug 1781.
