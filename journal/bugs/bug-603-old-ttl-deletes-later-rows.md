# Bug 603: Rows that are written under a longer TTL are deleted by the old one

State: open

Found by: an independent test of the fixes of definitions, expiry and shapes.

## How it showed

A TTL of 4 s was raised to a day, and the store failed between the two writes of the catalog. The call ended as unknown, and both gateways described the TTL as a day.
A row was then inserted. It was gone when the store returned 6 s later. 9c5d3a5 keeps it.

## Likely cause

Since the fix of bug 404, `endTTL` takes its cutoff when it succeeds, however late that is. A description shows the new TTL meanwhile.

## Tests

`test_row_written_under_a_longer_ttl_outlives_the_old_one`.
