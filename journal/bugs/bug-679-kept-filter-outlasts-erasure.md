# Bug 679: A delete by filter in a restored collection keeps the values that it quotes beyond the limit of erasure

State: open

Found by: an independent test of the operator's tools.

## How it showed

A row is deleted by its e-mail address in a collection whose restore held a row. With `TIDEWATER_ERASE_WITHIN=5m`, the address was still in the store under `filters/` after 345 s. In other collections it had left every file.
The manual says that filters are kept, but its list of exceptions to erasure does not have them.

## Likely cause

The fix of bug 427 stores each filter as it is, for a day more than the horizon.

## Tests

`test_delete_by_filter_leaves_no_value_beyond_compactions_reach`. It does not wait for the limit, so a fix that erases the filter by then needs a longer case.
