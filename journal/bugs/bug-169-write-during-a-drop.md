# Bug 169: a write that raced a drop was refused as unavailable, and not as not found

State: fixed

Found by: the API fuzzer.

## How it showed

The API fuzzer, with seed 12452907 at aa893e9, sent an upsert while its collection was being dropped. The reply was "refused: unavailable", which tells a client to try again, instead of "not found".
The write did not apply, so no data was wrong. The fuzzer runs in CI, so this could also have failed a run there.

## Cause

A drop marks the collection in the catalog, commits in every shard's log, and then removes the name. A write that met the drop in a log was answered with "not found" only if the name had gone by then.
Between the last two steps it has not.

## Fix

[`explainDrop`](../../internal/api/milvus/collection.go) also takes the mark in the catalog for a drop, as the gateway's other paths do. If a new collection has the name, the write is still refused as unavailable.

## Tests

`TestAWriteThatMeetsAnUnfinishedDrop`.

## Cost

None.

## Review

An independent review found no fault by reading. A gateway learns the drop's epoch before it fails the write, so the lookup cannot be answered from an older catalog.

See [the independent review](../reviews/review-of-the-last-fixes.md).
