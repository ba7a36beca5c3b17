# Bug 657: Go SDK 2.4 reads nulls as values

State: fixed

Found by: an independent test of the clients.

## How it showed

A null Int64 was read as 0, with no error.

## Cause

That SDK knows no validity flags, but `go24` lacks `IgnoresValidity` in the table of quirks. The fix of bug 558 covers only pymilvus.

## Fix

That SDK is sent a column that has a null as JSON, as pymilvus 2.4 is. A column of text is refused instead, since `GetAsString` would return each value with its quotes.

## Tests

`test_earlier_go_sdk_reads_a_null_as_null_or_fails`. Also `test_earlier_go_sdk_is_refused_a_null_string`.

## Cost

Such a column is a `ColumnJSONBytes`. A read that meets a null string fails, with an error that names the field and the forms that work.
