# Bug 752: a takedown of a key with a further condition silently misses a row that has moved

State: fixed

Found by: an independent test of the fix of bug 489.

## How it showed

A row was inserted into `uk`, and upserted with no partition. A delete of `id in [7] and seller == 3` in `uk` succeeded, and the row still showed. With `id in [7]` alone, the delete fails and says why.

## Cause

`checkMovedKeys` looks only at a delete whose filter tests nothing but keys.

## What was tried

2ba2d837 checked every filter that lists keys, and failed the delete if a row in `_default` passed it. That refused ordinary work, so it is undone.
The promise check's sellers keep rows in several partitions, and send `stall == 4 and id in [48, 49]` to one of them. As 9c5d3a5 documents, they expect it to succeed and to spare the other partitions. Every profile with such sellers failed.

Those sellers and this bug's moderator send the same calls, and need opposite results. A delete by keys alone is still checked (bug 489), since that is how a takedown is made.

## Fix

The upsert no longer moves the row: see [the design](../api/upserts-keep-partitions.md). An insert that names no partition still does, as it is told to.
A conditional copy that was ahead of its original moved the row too, and no longer does (`test_copy_that_is_ahead_of_its_original_keeps_its_partition`).

## Tests

`test_takedown_of_a_moved_key_with_a_further_condition`. The `definitions` profile of the promise check shows the other history.
