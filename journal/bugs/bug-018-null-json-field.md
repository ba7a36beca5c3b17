# Bug 18: a negated comparison passed a null JSON field

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A delete by `info != "keep"` removed a row whose nullable JSON field was null.

## Cause

A path into a null field gave "missing", which is unequal to everything, instead of null.

## Fix

A declared JSON field that is null, or holds only JSON's `null`, makes every comparison unknown. That includes paths into it, `json_contains` and
`array_length`. A row with no dynamic fields also stores a null, but each of them is still merely missing, so a path now says which kind of field it reads.

The fuzzer's model had the same mistake, and now requires unknown.

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter.
On real processes, in test/regression: `test_negation_passes_null_json_field`.

## Cost

A path takes one more byte in a message between nodes, which is a part of protocol version 29. `info["a"] != 1` no longer returns rows whose `info` is null.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
