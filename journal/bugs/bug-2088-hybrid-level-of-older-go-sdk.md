# Bug 2088: Go SDK 2.4's Strong hybrid search was served as Bounded

State: fixed

Found by: an independent test of the clients (C5).

## How it showed

49 of 50 searches missed the row that had just been acknowledged.

## Cause

That SDK sends the collection's level with a hybrid search, whatever its caller chose.

## Fix

[Its hybrid searches](../../internal/api/milvus/hybrid.go) are all served as Strong.

## Tests

`TestHybridSearchesOfTheOlderGoSDKAreStrong`.

## Cost

They wait for a barrier, and for a leader during a failover.
