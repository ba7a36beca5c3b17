# Bug 644: A row that is written while a first TTL is being set expires early

State: fixed

Found by: an independent test of the core.

## How it showed

A first TTL of 6 s was set while the store took 6 s over a write. A row was inserted meanwhile through the other gateway.
It was gone as soon as the change returned, 1.6 s after its insert. Rows lose as much of their life as the change took.

## Cause

`alterCollection` reads the time before it writes the catalog, and `SetTTL` makes that the default of `$written`. Rows that are written before the fence have no stamp, so they count as written then.

## Fix

A first TTL is set in two changes. The first only has rows stamped, and is fenced. The second sets the TTL, and records its time as `TTLSince`. Rows without a stamp count as written then.
I first had no row count as written before `TTLSince`. That would have lengthened the lives of rows that are copied in with their ages.

## Tests

`test_row_written_while_a_first_ttl_is_being_set`.

## Cost

A first TTL takes two writes of the catalog. The fix needs the new cluster version. A copy of an unstamped row in a successor counts from the first change, and so expires a moment sooner.
