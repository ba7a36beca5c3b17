# Bug 776: a delete by `1 == 1` or `true` empties the collection, where Milvus refuses it

State: fixed

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

Deletes by `true`, `1 == 1` and `not false` each removed every row and reported success. A program that appends conditions to `1 == 1` sends that when it has none.
By its source, Milvus 2.6.22 refuses a delete whose filter is a constant or is simplified to true. No written promise is broken, but the difference is not documented.

## Cause

internal/api/milvus/write.go refuses only a filter that is empty.

## Fix

A delete is refused if its constants alone make its filter true. `1 == 1 and seller == 7` still works, and so do reads.
The documents of 9c5d3a5 never offer a constant as a filter. Their way to delete every row is a truncate, which is unchanged. The refusal also gives a filter on the key, which needs no admin token.

## Tests

`test_delete_by_a_filter_that_is_always_true` and `TestOnlyConstantsMakeAFilterAlwaysTrue`.

## Cost

A program that emptied a collection by a constant must change its filter.
