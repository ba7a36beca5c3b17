# Bug 679: A delete by filter in a restored collection keeps the values that it quotes beyond the limit of erasure

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

A row was deleted by its e-mail address in a collection whose restore held a row. With `TIDEWATER_ERASE_WITHIN=5m`, the address was still in the store under `filters/` after 345 s. In other collections it had left every file.

## Cause

The fix of bug 427 stored each filter as it was, for a day more than the horizon. That of bug 624 kept it after a drop too.

## Fix

The coordinator [erases](../../internal/role/coordinator/filters.go) each filter at three quarters of the limit, and leaves a mark that has only times. A release that such a filter could have stopped then needs consent, as for any other gap.
So does a restore that would load rows which the filter may have covered. A truncate's filter and a dropped partition's tell nothing of a row, and stay.

The first fix, c4556c57, redacted the filters instead. It kept bounds, shapes, the names of JSON members and digests of values, and so added an exception to P51. [The decision](../handoff/erasing-kept-filters.md) has the other options.

## Tests

`test_filter_of_a_delete_is_erased_and_its_held_rows_stay_out`. It replaces a case that looked for the value at once, which the promise does not ask for. It waits for the limit, and searches the whole store.

## Cost

By default, 18 hours after the first delete by filter in a restored collection, its releases need `--accept-missing-takedowns`. The operator must then repeat those deletes.
The coordinator lists the collections' files once more every ten minutes, or sixteen times in a shorter limit.
