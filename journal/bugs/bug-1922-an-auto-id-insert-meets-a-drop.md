# Bug 1922: An insert with auto IDs that meets a drop is refused as "unavailable"

State: fixed

Found by: the fuzzer, with seed 201334170, in its round with stateless gateways.

## How it showed

An insert that raced its collection's drop was refused with code 2, "cannot reserve auto IDs: unavailable: the collection has been dropped", where other writes get code 100, "collection not found".
Nothing was written, but the code invites a retry.

## Cause

The logs can tell of a drop before the catalog does. Every write then looks the name up again, and answers "not found" if it is free.
The reservation of auto IDs precedes the write and skipped that step. It also turned the error into text, so nothing could recognise it.

## Fix

The [reservation](../../internal/role/gateway/insert_new.go) keeps the error, and the insert explains it as any write does. If the name has a new collection by then, the insert is no longer told "not found".
A gateway that follows the logs itself now also reports a drop that ends its reservation as a drop, as a stateless one did. The fuzzer was right, and has not changed.

We read the other places where a write wraps the error of an earlier read. Those of edits, partitions, copies and versioned deletes wrap only errors that have no code.

## Tests

`TestAnInsertWhoseAutoIDsMeetADropInTheLogs`. The change to gateways that follow the logs has no test.

## Cost

None.
