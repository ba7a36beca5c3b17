# Bug 133: a resent delete by filter that had matched nothing erased a later insert

State: fixed

Found by: the fault suite.

## How it showed

The scenario `proxy-retries` failed with `-seed 16079119301257307242`, while one of its two gateways was dead. A Go client's delete by filter succeeded after 225 ms,
so probably at its second attempt, and matched no row. The key was inserted and acknowledged. The delete was then resent, succeeded 2.4 s later, and the row was gone.

## Cause

A retry that arrived late, and whose filter matched no row, was acknowledged without leaving its fingerprint in the log. The next resend then found no sign that the call had ended.
We found that by reading, and it fits the failure. The run's own record does not prove that it took this path.

## Fix

That acknowledgement now records the fingerprint, as every other end of a delete by filter does.

## Tests

`TestALateDeleteByFilterThatMatchesNothingIsRecorded` fails without the fix. `proxy-retries` showed the bug in one run of eight, and is not in the quick suite.

## Cost

None.

## Review

An independent review ran `proxy-retries` twice with that seed, and it passed both times. A seed does not fix the timing, so that is weak evidence.
