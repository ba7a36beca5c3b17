# Bug 1022: An import refuses numbers in quotes

State: fixed

Found by: an independent test with other programs' files.

## How it showed

`{"id": "41"}` did not fit an Int64, though a CSV cell and a REST insert take it. Many programs write 64-bit integers that way.

## Cause

Only CSV cells were read as the field calls for.

## Fix

A string is read as a number or a truth value if its declared field takes no text. That covers elements of arrays and vectors, and times with `--time-unit`, in every format.
VarChar, JSON and dynamic fields keep the text, and `--create` still infers text.

Three surprises from the same test were mended with it. `--create` names the cell that makes a column of numbers text, and takes keys such as `1.0`. A file of no bytes is refused.

## Tests

`TestAQuotedNumberFillsAFieldOfNumbersAndOtherwiseStaysText` and the others in `dataset/numbers_test.go`.
