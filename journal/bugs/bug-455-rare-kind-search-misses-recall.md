# Bug 455: A rare kind of search misses the recall

State: open

Found by: an independent reading of the project's records (K14).

## How it showed, and its likely cause

Recall has almost no margin. One rare kind averaged 0.952, with 44 of 100 seeds under 0.95 (worst 0.916). Means of eight rows had 0.945. A fifth of usual searches averaged 0.933.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_K14_recall_of_rare_searches_that_have_no_look_alikes`, expected to fail.
