# Bug 644: A row that is written while a first TTL is being set expires early

State: open

Found by: an independent test of the core.

## How it showed

A first TTL of 6 s was set while the store took 6 s over a write. A row was inserted meanwhile through the other gateway.
It was gone as soon as the change returned, 1.6 s after its insert. Rows lose as much of their life as the change took.

## Likely cause

`alterCollection` reads the time before it writes the catalog, and `SetTTL` makes that the default of `$written`. Rows that are written before the fence have no stamp, so they count as written then.

## Tests

`test_row_written_while_a_first_ttl_is_being_set`.
