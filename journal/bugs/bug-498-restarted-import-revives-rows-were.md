# Bug 498: A restarted import revives rows that were deleted since its first run

State: open

Found by: an independent reading of the project's records (K20).

## How it showed, and its cause

An import is upserts, and nothing tells a second run from a new import of the same rows.

## An attempt that was undone

In c1d95eb7 the store noted when an import began, until a run of it finished. A later run read the deletes since then from the record of takedowns, and left those rows out.
Runs were matched by a checksum of their first batch. Names would match tomorrow's feed, and sizes would miss a file whose bad row was mended.

An independent test found that this lost listings in ordinary work, which is worse than the bug. A job that truncates and imports again had 17,758 of 100,000 rows (621).
Rows that had only expired were left out (626), and an import came to need the store (630). It also missed deletes made during the second run (620), or under a name that had moved (627).

The record of takedowns does not say why a key was deleted. A next attempt should have the operator say that a run is a restart, as `--skip` does, and carry the first run's time in that number.

## Tests

`test_second_run_of_an_unfinished_import_revives_no_row`, expected to fail.
