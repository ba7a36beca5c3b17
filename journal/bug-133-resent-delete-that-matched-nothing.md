# Bug 133: a resent delete by filter that had matched nothing erased a later insert

State: open

## How it showed

The scenario `proxy-retries` failed with `-seed 16079119301257307242`, while one of its two gateways was dead. A Go client's delete by filter succeeded after 225 ms,
so probably at its second attempt, and matched no row. The key was inserted and acknowledged. The delete was then resent, succeeded 2.4 s later, and the row was gone.

## Cause

Not found. The first place to look is whether a retry that matches no row leaves its fingerprint in the log (`milvus/delete_filter.go`).

## Fix

None has been tried.

## Tests

Only `proxy-retries` shows it, in one run of eight. That scenario is therefore not in the quick suite. A deterministic test is still owed.

## Cost

None.
