# Bug 742: A first TTL deletes rows at once if an earlier attempt to set one failed

State: fixed

Found by: an independent test of the fixes to definitions and switches.

## How it showed

A call to set a first TTL times out on a slow store, and its gateway is killed. The collection has no TTL. When one is set later, the rows that were written in between count from their writing.
Those older than the TTL go at once, and still older rows stay. The guide says that all count as written when the TTL was set. The fix of bug 644 caused this.

## Cause

`alterTTL` publishes `BeginStamping` by itself, and nothing undoes that. `sparingUnstamped` spares only the backfill's own value, and not the other stamps from before `TTLSince`.

## Fix

Until the cutoff reaches `TTLSince`, it stops short of the time when stamping began. That spares the unstamped rows too, so their special case is gone.

## Tests

`test_first_ttl_counts_from_when_it_is_set_after_a_failed_attempt`.

## Cost

A copy that was first written between those two times lives as if written at the second.
