# Bug 331: a delete by filter missed a row that was being copied

State: fixed

Found by: an [independent review](../reviews/review-of-edits-and-names.md). No release had it.

## How it showed

A row was listed, the alias was switched, and a delete by filter was acknowledged. The row's copy then landed, and it showed.

## Cause

The new collection had no such row to find, and so recorded no delete that would have stopped the copy.

## Fix

For an hour after a switch, a delete by filter first scans the old collection, and deletes those of its matches that have no row in the new one.

Deleting all of the old collection's matches would lose rows that have been edited since, or whose field has changed its meaning. So a row whose *edit* is still being copied was judged by the version that reads see, which became [bug 351](bug-351-write-acts-on-an-outdated-copy.md).
Having the application write the new collection first would also have closed this, but then a feed's late message revives a row that was deleted before the forwarding began.

## Tests

`TestNamesThatMove/a_delete_by_filter_covers_a_copy_that_is_under_way`.
