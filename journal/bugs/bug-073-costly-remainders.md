# Bug 73: a read token stopped sealing with `1e308 % tiny`

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Ten searches whose filter took remainders of 1e308 by tiny numbers stopped seals for over 20 s, and held up other searches.

## Cause

`math.Mod` takes a step for each bit between the two exponents, about 2,000 here. It was charged as one cheap operand, and a scalar index evaluated it for every row with no meter.

## Fix

A remainder takes at most 33 integer divisions, and is charged for them, as is a power. The exact arithmetic of [bug 103](bug-103-large-numbers-rounded.md)
is charged by its digits, and an index never does it. A shard's leader, which tests changed rows for a delete by filter, now meters that too.

## Tests

`TestCostlyArithmeticIsMeteredAndNotIndexed` in internal/data/filter.
On real processes, in test/regression: `test_costly_remainders_stop_no_seal`, `test_odd_filter_holds_up_no_search`.

## Cost

None known. An index was still built without a meter, which became [bug 170](bug-170-scalar-indexes-hold-up-seals.md).

## Review

See [the review of values and filters](../reviews/review-of-values-and-filters.md).
