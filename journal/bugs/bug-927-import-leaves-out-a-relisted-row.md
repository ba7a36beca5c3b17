# Bug 927: A job that truncates and imports loses the rows that were listed again since a failed night

State: open

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import failed. A seller then deleted a listing, and listed it again. The next night's job truncated the collection, and imported another file with the same first rows.
The listing was live before the job and was in that file, but was left out. The command exited with 0. 0f898bb2 writes it.

## Likely cause

The fix of bug 498 takes any file with the same first 1,000 rows for a restart. It leaves out every key deleted since, even if a client has written the key again.
The guide states that rule, but a feed in the order of its keys meets it every night.

## Tests

`test_job_that_truncates_keeps_a_row_that_was_listed_again`, expected to fail. Its control passes.
