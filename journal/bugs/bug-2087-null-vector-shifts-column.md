# Bug 2087: Older SDKs gave a row another row's vector

State: fixed

Found by: an independent test of the clients (C4 and M10).

## How it showed

With a nullable vector that only some rows had, pymilvus 2.5.18 and 2.6.2 and Go SDK 2.6.2 showed row 1 with the vector of row 2. The Go SDK's search panicked.

## Cause

A null takes no place in a column of vectors, and those SDKs ignore its validity flags.

## Fix

[The reply](../../internal/api/milvus/reply.go) is refused, naming the field. Padding the column would have shown a vector of zeros as if it were stored.

## Tests

`TestANullVectorIsRefusedToAnSDKThatWouldShiftItsColumn`.

## Cost

Those SDKs must leave the field out, even from `*`, while it has nulls.
