# Bug 926: An import that is finished with its first `--skip` stays on record, and the next one leaves out rows

State: fixed

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import failed twice, and was then finished with the `--skip` that its first run had printed. Later, 20,000 rows were deleted and the file was imported anew.
That exited with 0 and left them out, though the guide keeps an import's start only until one of its runs finishes. 0f898bb2 writes them.

## Cause

`Run.Continues` needs `other.Start < r.Start`. A resumed run has the first run's start, so it neither finds nor ends the runs that began later.

## Fix

A run that finishes ends every run that resembled it when it began, whichever has the earlier start.

## Tests

`test_failed_runs_do_not_affect_a_later_import`.

## Cost

If two such imports run at once, the one that finishes may end the other's record.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
