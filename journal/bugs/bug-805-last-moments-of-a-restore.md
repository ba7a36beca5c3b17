# Bug 805: A restore misses the takedowns of its last few milliseconds

State: open

Found by: [a review of the takedown fixes](../reviews/review-of-takedown-fixes.md#still-open). It is part of K13.

## How it showed

Rows of a collection were deleted one by one while it was restored under another name. The copy had a row whose delete was acknowledged before the command exited.

## Cause

The last replay of deletes ends at a timestamp, which the command prints. The review measured 6 to 11 ms from then to the exit.

## Fix

One change was built and undone: the gateway went on replaying deletes for 2 s after it had answered. The case passed in four runs of four.
But a row that was deleted in the source just after the command had exited vanished from the copy too, though the command had said that it would not. A command that takes longer to exit would still have the gap.

A further replay would have the same gap after it. Closing it means holding up the source's takedowns, or applying them to the copy after the command has ended.

It no longer matters when the copy takes over a name of the original: [a name keeps its takedowns](../api/a-name-keeps-its-takedowns.md), so the copy then holds every row that was taken down since it opened.
What remains is a copy that clients reach by its own name.

## Tests

`test_takedowns_in_the_last_moments_of_a_restore` is expected to fail. It depends on timing, and can pass by luck.
