# Bug 1744: A collection with no dense vector can fail every delete by filter

State: fixed

Found by: [an independent review](../reviews/review-of-the-feed-and-roles.md), with a model of searches by keyword. No release has it, since ca3a802a refuses a schema with no dense vector.

## How it showed

In a collection of only text and sparse vectors, a ban by filter failed with "a bug stopped Ban". So did every delete by filter, once the collection had a time zone or a field had been redefined. Some inserts over REST did too.

## Cause

The code that recognises a retry took the name of the vector that places rows, and such a collection has none. The check of the Go SDK's restarts did the same.

## Fix

[Neither](../../internal/api/milvus/as_sent.go) needs that vector now. For a restart, the fields that every row must have stand in for it. No other code reads it without a check.

## Tests

`test_a_collection_with_no_dense_vector_takes_a_delete_by_filter_in_any_time_zone` and `TestRowsWithNoDenseVectorAreKnownByTheirRequiredFields`.

## Cost

None. The hashes of other collections' calls are unchanged.
