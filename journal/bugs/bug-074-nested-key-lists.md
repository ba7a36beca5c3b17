# Bug 74: nested key lists ran for 94 s after their caller left

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A filter with a million keys inside 120 levels of `or` kept the gateway busy long after its client had gone. Smaller ones held up searches on the query nodes.

## Cause

Each level copied and sorted every key below it.

## Fix

All levels append to one list, which is sorted once. An `and` of two lists keeps no more than the shorter, so its work does not grow with the depth either.

## Tests

`TestNestedKeyListsAreNotCopiedAtEachLevel` in internal/data/filter. `TestRandomFiltersAgreeWithExactArithmetic` checks the lists.
On real processes, in test/regression: `test_nested_key_lists_end_with_their_client`, `test_odd_filter_holds_up_no_search`.

## Cost

None known. The one sort cannot be interrupted, and is bounded by the limit of 1,048,576 values.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
