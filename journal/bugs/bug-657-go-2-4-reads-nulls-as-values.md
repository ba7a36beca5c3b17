# Bug 657: Go SDK 2.4 reads nulls as values

State: open

Found by: an independent test of the clients.

## How it showed

A null Int64 was read as 0, with no error.

## Likely cause

That SDK knows no validity flags, but `go24` lacks `IgnoresValidity` in the table of quirks. The fix of bug 558 covers only pymilvus.

## Tests

`test_earlier_go_sdk_reads_a_null_as_null_or_fails`, which is expected to fail.
