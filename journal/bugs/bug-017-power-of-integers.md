# Bug 17: a power of integers was a float, so a delete hit the wrong large keys

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With keys from 10^18, a delete by `id % 2**4 == 0` or by `id == 10**18 + 1` removed rows that did not match.

## Cause

`**` always gave a double, and any arithmetic with a double rounded the key to 53 bits.

## Fix

A power of whole numbers is exact, and no arithmetic rounds a large number. A division with a power in it keeps its fraction, as it did before. See [bug 103](bug-103-large-numbers-rounded.md).

## Tests

`TestFiltersMeanWhatTheySay` and `TestRandomFiltersAgreeWithExactArithmetic` in internal/data/filter.
On real processes, in test/regression: `test_power_beside_large_keys_in_a_delete`.

## Cost

See [bug 103](bug-103-large-numbers-rounded.md).

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
