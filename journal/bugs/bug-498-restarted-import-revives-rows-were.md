# Bug 498: A restarted import revives rows that were deleted since its first run

State: fixed

Found by: an independent reading of the project's records (K20).

## How it showed, and its cause

An import is upserts, and nothing tells a second run from a new import of the same rows.

## An attempt that was undone

In c1d95eb7 the store noted when an import began, until a run of it finished. A later run read the deletes since then from the record of takedowns, and left those rows out.
Runs were matched by a checksum of their first batch. Names would match tomorrow's feed, and sizes would miss a file whose bad row was mended.

An independent test found that this lost listings in ordinary work, which is worse than the bug. A job that truncates and imports again had 17,758 of 100,000 rows (621).
Rows that had only expired were left out (626), and an import came to need the store (630). It also missed deletes made during the second run (620), or under a name that had moved (627).

## Fix

The store again has an object for each unfinished run, and each of those faults has its own answer. See [the design](../handoff/restarted-imports.md).
Bug 860 covers an outage of the store.

## Tests

The cases of bug 498 in `test_imports.py`, `test_reruns_and_restores_finds.py` and `test_restarted_imports.py`.

## Cost

An import lists, writes and deletes one small object. If the store is down, it waits up to 9 s in all.
After a run that did not finish, changed files that begin with the same 1,000 rows and have a deleted key are refused until they have `--skip` or `--new`.
A job that clears its collection by a filter, and not by a truncate, is refused after such a run until it is given `--new`.

## After ca3a802a

This fix and its cost were replaced by one rule: [a file never overrules a takedown](../handoff/imports-and-takedowns.md).
