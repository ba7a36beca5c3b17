# Bug 16: `-10**6` was read as plus a million

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A delete by `balance < -10**6` removed 100 rows of 100 that did not match.

## Cause

The lexer made the minus a part of the number, and a sign before anything else also bound more tightly than `**`.

## Fix

A sign now applies to the whole power. Two other spellings that are read in different ways are refused: `2**3**2`, which Milvus groups
from the left and Python from the right, and an integer such as `0123`, which was octal.

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter, and `TestAmbiguousFiltersAreRefused`.
On real processes, in test/regression: `test_minus_before_a_power_in_a_delete`.

## Cost

Filters with those two spellings must be rewritten. Speed was not measured.

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
