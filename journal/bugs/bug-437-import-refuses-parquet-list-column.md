# Bug 437: Import refuses a Parquet list in a column of type JSON

State: fixed

Found by: an independent test of the operator's tools (O20).

## How it showed, and its cause

- Kind: other promise. P245, P246 (a vector takes "a list of numbers, or its text"; an array "the text of a JSON array").
- What happens: fastparquet saves a column of lists with the logical type JSON. The import says "a vector must be a list of numbers, and this is the JSON value [0.5,1,2,3]". Arrays are refused too. Seen with a real fastparquet file; the case makes the same column type with pyarrow.
- Cause: `appendVector` (internal/data/record/vector.go) and `typed` (convert.go) have no case for `Document`.

## Fix

A value of a JSON column is read as a member of a JSON file is, except in VarChar and JSON fields, which keep its text.

## Tests

`test_O20_parquet_list_in_a_column_of_type_json_is_imported`.

## Cost

None.
