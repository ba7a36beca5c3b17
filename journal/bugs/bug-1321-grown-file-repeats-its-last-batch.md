# Bug 1321: A grown file with auto IDs adds its former last batch again

State: fixed

Found by: the author of the rule for imports, who had kept it as a known issue.

## How it showed

A file was imported, one of its last rows was taken down, and more rows were appended. The next import added up to 2 MiB of the old rows under new IDs, that one among them.

## Cause

A batch is named by the checksum at its end, and the last one now ended elsewhere.

## Fix

The command found where the earlier runs had ended. [A name for each row](bug-1331-changed-file-repeats-its-rows.md) has since replaced that.

## Tests

`test_grown_file_with_auto_ids_adds_only_its_new_rows`.
