# Bug 102: `price / 100 < 0.5` deleted rows priced 75

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Of the dynamic prices 74.5, 75, 75.0 and 99, the delete removed 75 and 99. JavaScript and Go write 75.0 as 75.

## Cause

Whether `/` dropped the fraction depended on how each row spelled its number.

## Fix

The parser decides, from the declared types. Only integer fields and integer constants are divided as integers, as in Milvus and SQL, and a power is not.
Such a quotient is refused if it meets a float or a JSON value, as in `views / 100 < 0.5` or `price > 1 / 2`, since its writer expects a fraction.

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter, and `TestAmbiguousFiltersAreRefused`.
On real processes, in test/regression: `test_division_of_a_whole_json_number_in_a_delete`.

## Cost

Filters have one more operator between nodes, which is a part of protocol version 29. A filter that relied on dropping the fraction of a JSON number now means something else.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
