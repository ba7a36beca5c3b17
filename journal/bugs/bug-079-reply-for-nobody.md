# Bug 79: a reply was built for 10 s after its caller had left

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A search for 1,024 dynamic fields of 600,000 hits kept the gateway busy after it was cancelled.

## Cause

Nothing checked the call while the reply was built, and each member of each row was compared with every wanted name.

## Fix

The gateway checks the call every 64 rows of a column, and at each row of a REST reply. The wanted names are in a set.

## Tests

`TestNoReplyIsBuiltForACallerThatHasLeft` in internal/api/milvus.
On real processes, in test/regression: `test_reply_is_not_built_for_a_client_that_left`.

## Cost

Not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
[Another review](../reviews/review-of-masks-and-callers.md) timed an honest client during new cases of it.
