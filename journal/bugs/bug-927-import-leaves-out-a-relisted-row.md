# Bug 927: A job that truncates and imports loses the rows that were listed again since a failed night

State: fixed

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import failed. A seller then deleted a listing, and listed it again. The next night's job truncated the collection, and imported another file with the same first rows.
The listing was live before the job and was in that file, but was left out. The command exited with 0. 0f898bb2 writes it.

## Cause

The fix of bug 498 takes any file with the same first 1,000 rows for a restart. It leaves out every key deleted since, even if a client has written the key again.
The guide states that rule, but a feed in the order of its keys meets it every night.

## Fix

That of [bug 925](bug-925-nightly-job-that-clears-by-filter.md): the changed file is refused until it has `--skip` or `--new`.

## Tests

`test_job_that_truncates_keeps_a_row_that_was_listed_again`.
It accepts that refusal, and answers with `--new`.

## Cost

The job fails once it has truncated, unless it has `--new`. A run with the very same files is a restart, and still leaves the key out.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
