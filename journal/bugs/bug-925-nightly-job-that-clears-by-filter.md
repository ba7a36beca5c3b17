# Bug 925: A job that clears by a filter loses most of its rows on the night after a failed import

State: open

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import stopped at a bad last row. The next night's feed began with the same 2,000 rows, and then had 10,000 new ones.
The job deleted every row by a filter, and imported. It exited with 0, and the collection had 28,879 of 70,000 rows. 0f898bb2 writes them all.

## Likely cause

The fix of bug 498 takes the new feed for a restart. Its guard, `clearedRatio`, needs nine tenths of the first batch to have been deleted, and new keys count against that.
A job that clears only a part, such as one seller's rows, passes the guard too. This is bug 621 with another way of clearing.

## Tests

`test_job_that_clears_by_filter_imports_all_of_a_feed_that_has_grown`, expected to fail. Its control passes.
