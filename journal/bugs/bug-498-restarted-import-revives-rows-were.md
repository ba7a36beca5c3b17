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

## What remains

The `--skip` that a stopped import prints now carries its start, and a run that is given it revives nothing (bug 686).
A run without it still writes every row, and an import that is killed prints none.

To the cluster, "import, take rows down, import again" and "import, clear rows, load them again" are the same calls, and their right outcomes are opposite. So no guess can serve both.

## Tests

The case `restarted` of `test_second_run_of_an_unfinished_import_revives_no_row`, expected to fail.
