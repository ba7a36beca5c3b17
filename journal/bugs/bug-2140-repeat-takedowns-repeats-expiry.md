# Bug 2140: `repeat-takedowns` deletes live rows that only expired in the primary

State: fixed

Found by: an independent test of the change feed, versioned deletes and the standby.

## How it showed

The link between the sites fails, so the primary is not fenced and goes on purging expired rows. In the new cluster a row's life is extended, by an edit or a longer TTL. `repeat-takedowns` then deletes it, and prints only a count. That takes every row which expired in the primary during the outage and was renewed by an edit, as every versioned upsert is.

The promise is in standby.md, step 4: it repeats the primary's takedowns. expiry.md: an edit restarts a TTL, and a longer TTL spares the rows that have yet to expire.

## Cause

`repeatIn` (internal/api/admin/promotion.go) sends on every entry of the record, whatever its `Cause`.

## Fix

`repeat-takedowns` leaves out the deletes whose cause is an expiry. The row expires in the new cluster too, unless it has been renewed there.

It costs nothing.

## Tests

`test_repeating_takedowns_keeps_a_row_that_only_expired_in_the_primary`, in [its file](../../test/regression/test_failover_and_versions_finds.py), has a control without the trigger.
