# Bug 805: A restore misses the takedowns of its last few milliseconds

State: open

Found by: [a review of the takedown fixes](../reviews/review-of-takedown-fixes.md#still-open). It is part of K13.

## How it showed

Rows of a collection were deleted one by one while it was restored under another name. The copy had a row whose delete was acknowledged before the command exited.

## Cause

The last replay of deletes ends at a timestamp, which the command prints. The review measured 6 to 11 ms from then to the exit.

## Fix

None was tried. A further replay would have the same gap after it. Closing it means holding up the source's takedowns, or applying them to the copy after the command has ended.

## Tests

`test_takedowns_in_the_last_moments_of_a_restore` is expected to fail. It depends on timing, and can pass by luck.
