# Bug 75: a search of 79 KB that repeated a template took 2 GB

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A search of 64 vectors used a template of 60,000 bytes 1,000 times, and took the gateway past 2 GB.

## Cause

The filter was charged once. It is encoded for each of eight vectors at a time, and copied for each query node.

## Fix

The uses of templates after the first may add only 1 MiB, plus three times their size. The copies of any large filter are charged to the call,
and fewer of its vectors are searched at once if the copies would take over 32 MiB.

## Tests

`TestAShortRequestCannotRepeatATemplateIntoALongFilter` in internal/data/filter, and `TestCopiesOfALargeFilterAreChargedAndLimited` in internal/role/gateway.
On real processes, in test/regression: `test_repeated_template_is_bounded`.

## Cost

A batch whose filter has megabytes of values is slower. Not measured. One vector still makes a copy for each query node. A delete by filter has been charged for its copies since [bug 114](bug-114-long-keys.md).

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
[Another review](../reviews/review-of-masks-and-callers.md) timed an honest client during new cases of it.
