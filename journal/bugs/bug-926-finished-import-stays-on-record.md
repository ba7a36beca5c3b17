# Bug 926: An import that is finished with its first `--skip` stays on record, and the next one leaves out rows

State: open

Found by: an independent test of the fixes of imports and bans.

## How it showed

An import failed twice, and was then finished with the `--skip` that its first run had printed. Later, 20,000 rows were deleted and the file was imported anew.
That exited with 0 and left them out, though the guide keeps an import's start only until one of its runs finishes. 0f898bb2 writes them.

## Likely cause

`Run.Continues` needs `other.Start < r.Start`. A resumed run has the first run's start, so it neither finds nor ends the runs that began later.

## Tests

`test_import_that_has_finished_leaves_no_run_on_record`, expected to fail. Its control passes.
