# Bug 76: a dynamic field full of `<` grew sixfold after it was charged

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A search that returned a field of 60,000 `<` 2,500 times took the gateway past 1 GB.

## Cause

Choosing some of a row's dynamic fields decoded and encoded them again, and the encoder writes `<` as `\u003c`.

## Fix

The chosen members are copied as they are, so they are never longer than what was charged. A REST reply no longer escapes them either, and is charged as it grows.

## Tests

`TestDynamicFieldsAreReturnedAsTheyAre` in internal/api/milvus.
On real processes, in test/regression: `test_dynamic_field_is_returned_at_its_size`.

## Cost

The members come back in the order in which they were written, and no longer sorted.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
[Another review](../reviews/review-of-masks-and-callers.md) timed an honest client during new cases of it.
