# Bug 679: A delete by filter in a restored collection keeps the values that it quotes beyond the limit of erasure

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A row was deleted by its e-mail address in a collection whose restore held a row. With `TIDEWATER_ERASE_WITHIN=5m`, the address was still in the store under `filters/` after 345 s. In other collections it had left every file.

## Cause

The fix of bug 427 stored each filter as it was, for a day more than the horizon. That of bug 624 kept it after a drop too.

## Fix

A filter is redacted before it is stored. The values of `==`, `in`, `like` and the tests of arrays become digests, which pass exactly the same rows.
Like the digests of keys, they confirm a guess, and numbers and short words are easy to guess.

An exact test of order gives its bound away to a binary search, however it is stored. So a bound on text is cut to four bytes, and a position is rounded to a hundredth of a degree.
Both are rounded so that the filter covers more rows, never fewer. Bounds on numbers and dates, lines and areas, constants of arithmetic and the names of JSON members stay, and the manual now lists them among the exceptions.
Rounding those too would stop rows from being released after ordinary deletes, such as those by age.

Two other ways were weighed, and not built. Erasing the filters at the limit would end all releases a day after the first delete by filter.
Testing the held rows at the time of the delete would need them in the cluster, which keeps deleted rows' bytes instead.

## Tests

`test_delete_by_filter_leaves_no_value_beyond_compactions_reach`, `TestARedactedFilterTellsRowsApartWithoutQuotingThem` and `TestRedactedFiltersPassTheSameRows`.
`TestRandomFiltersAgreeWithExactArithmetic` redacts each of its filters too.

## Cost

A release skips a held row that is close to such a bound or position, as if the delete had covered it. A negated test of an exact position, or of a distance under 800 m, covers every row.
