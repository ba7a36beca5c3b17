# Bug 121: a field could be named `False`, and a delete by it removed every row

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With a Bool field named `False`, a delete by `False == false` removed a row whose field was true.

## Cause

The schema allowed the filter language's words as names, and the parser took the word first.

## Fix

A new collection cannot have a field named `true`, `false`, `null`, `not` or `exists`, in any capitals. An older one still opens and can be restored, but a filter
that spells the word as its field does is refused. Where there are dynamic fields, a test of `true` or `false` against a constant is refused too.

## Tests

`TestAFieldCannotBeNamedLikeAKeyword` in internal/api/milvus, and `TestAmbiguousFiltersAreRefused` in internal/data/filter.
On real processes, in test/regression: `test_field_named_like_a_literal_in_a_delete`.

## Cost

Such a field of an older collection cannot be filtered.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
