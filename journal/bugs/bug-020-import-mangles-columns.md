# Bug 20: import mangled UUID, binary and float16 columns

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Two different UUIDs became the same string of U+FFFD, and the import exited with 0.

## Cause

Any Parquet value that was not a number or a Boolean was taken for text, and the JSON encoder replaced its invalid bytes.

## Fix

The importer lists the types that keep their meaning, and refuses a file with any other before it writes a row. A date, time or timestamp is accepted
only for a declared integer field, and unmarked binary only for a declared field.

The same search found four more faults. A JSON column became a string as a dynamic field, and now stays JSON. These are now refused: text that is not UTF-8,
a column with the name of a member of `$meta`, which was dropped, and a vector made of nested lists, which was flattened.
A bad value, unlike a bad column, stops the import at its row, as before.

## Tests

`TestColumnsKeepTheirMeaningOrAreRefused` in internal/storage/parquetio, and `TestAwkwardValuesSurviveEveryWayInAndOut` in test/operations.
On real processes, in test/regression: `test_import_does_not_mangle_binary_columns`.

## Cost

Such columns must be converted before an import. A timestamp column used to become a dynamic field with no unit. Speed was not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
