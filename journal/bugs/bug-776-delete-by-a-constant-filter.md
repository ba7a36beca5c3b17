# Bug 776: a delete by `1 == 1` or `true` empties the collection, where Milvus refuses it

State: open

Found by: an independent test of [the differences from Milvus](../testing/milvus-differences.md).

## How it showed

Deletes by `true`, `1 == 1` and `not false` each removed every row and reported success. A program that appends conditions to `1 == 1` sends that when it has none.
By its source, Milvus 2.6.22 refuses a delete whose filter is a constant or is simplified to true. No written promise is broken, but the difference is not documented.

## Likely cause

internal/api/milvus/write.go refuses only a filter that is empty.

## Tests

`test_delete_by_a_filter_that_is_always_true`, which is expected to fail. In its control: a blank filter is refused.
