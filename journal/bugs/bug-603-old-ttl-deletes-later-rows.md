# Bug 603: Rows that are written under a longer TTL are deleted by the old one

State: fixed

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

A TTL of 4 s was raised to a day, and the store failed between the two writes of the catalog. The call ended as unknown, and both gateways described the TTL as a day.
A row was then inserted. It was gone when the store returned 6 s later. 9c5d3a5 keeps it.

## Cause

Since the fix of bug 404, a longer TTL takes effect at the second write of the catalog. Descriptions showed it from the first.

## Fix

A description shows the old TTL until the change has taken effect, and the call's error says that rows expire as before until then.
A cutoff from the time of the first write was ruled out by reading: it would revive rows that a gateway hid before it was fenced.

The cutoff is now the first moment after the fence that a gateway saw, and not that of the attempt which succeeds. Every gateway that knows of the change notes one within half a second, and keeps trying to record it.

## Tests

`test_row_written_under_a_longer_ttl_outlives_the_old_one` and `TestATTLIsDescribedUntilItHasEnded`.

## Cost

That moment is only in memory. If every gateway that knew of the change stops before the store returns, rows expire by the old TTL until then, as the description says. 9c5d3a5 needed only the first write.
