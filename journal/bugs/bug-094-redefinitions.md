# Bug 94: a search that was overtaken by many index changes failed

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The API fuzzer failed once, with `make fuzz SEED=28258204`: a search during which the index was changed eight times got code 2.

## Cause

A read started again at most four times when its collection's definition had changed.

## Fix

It starts again until its caller leaves or its deadline passes. The limit remains only for a collection that is dropped again and again.

## Tests

`TestAReadOutlastsAnyNumberOfRedefinitions`. The seed does not fix the timing, so the fuzzer does not show this bug reliably.

## Cost

None.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
