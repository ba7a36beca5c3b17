# Bug 925: A job that clears by a filter loses most of its rows on the night after a failed import

State: fixed

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import stopped at a bad last row. The next night's feed began with the same 2,000 rows, and then had 10,000 new ones.
The job deleted every row by a filter, and imported. It exited with 0, and the collection had 28,879 of 70,000 rows. 0f898bb2 writes them all.

## Cause

The fix of bug 498 takes the new feed for a restart. Its guard, `clearedRatio`, needs nine tenths of the first batch to have been deleted, and new keys count against that.
A job that clears only a part, such as one seller's rows, passes the guard too. This is bug 621 with another way of clearing.

## Fix

A run that only resembles a restart fails before it writes, if any of its rows depends on the answer. The ratio is gone. See [the design](../handoff/restarted-imports.md).

## Tests

`test_job_that_clears_by_filter_imports_all_of_a_feed_that_has_grown`.
`test_import_is_run_again_with_the_very_same_file` covers a small filter and a dropped partition.

## Cost

Every import reads its files' bytes once more. After an unfinished run and a delete, it may parse them twice, and may need `--skip` or `--new`.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
