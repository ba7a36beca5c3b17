# Bug 318: an import changed text and dropped a column in silence

State: fixed

Found by: an independent review, before any release.

## How it showed

- A quoted CSV cell lost the carriage return of each CR LF in it.
- Bytes that are not valid in the `--encoding`, or in UTF-16, were stored as U+FFFD.
- A pandas index of evenly spaced integers was left out of a Parquet import, though it had a name. If it was the key, the error suggested `--auto-id`.

## Cause

encoding/csv normalises line endings inside quotes too. The decoders of x/text replace what they cannot read. pandas saves such an index as a range in the metadata, and `set_index` makes one unasked.

## Fix

A quoted carriage return is doubled before the library drops one. U+FFFD from a decoder is refused, since a real one cannot be told from a replacement. A named range becomes a column.

## Tests

`TestAQuotedCellKeepsItsLineEndings`, `TestUntidyTextGivesTheCleanRowsOrNamesTheCause` and `TestEachWritersFileGivesTheSameRows`, in internal/storage/dataset.
