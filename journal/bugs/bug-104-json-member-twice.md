# Bug 104: filters saw the first of two JSON members with one name, and reads the last

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A row with `{"state": "sold", "state": "listed"}` read as listed, and was deleted by `state == "sold"`.

## Cause

The filter stopped at the first member with the name. The JSON parsers of Go, Python and JavaScript keep the last.

## Fix

The filter takes the last, at every level. Refusing such writes would not have helped the rows that are already stored.

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter.
On real processes, in test/regression: `test_json_member_that_is_given_twice`.

## Cost

A path now scans the whole of each object, instead of half on average. Not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
