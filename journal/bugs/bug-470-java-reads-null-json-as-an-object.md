# Bug 470: Java read a null JSON field as an empty object

State: fixed

Found by: an independent test of the clients.

## How it showed

Java read `{}`, and writing the row back stored that.

## Cause

The SDK ignores the validity flags of JSON, and nulls were padded with `{}`.

## Fix

For Java the padding of a declared field is `null`.

## Tests

`test_C7_java_reads_a_null_json_field`.

## Cost

None.
