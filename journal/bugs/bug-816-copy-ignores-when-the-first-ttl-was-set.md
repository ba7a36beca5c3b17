# Bug 816: A copy expires before its original if an attempt to set the first TTL had failed

State: fixed

Found by: an independent test of the core.

## How it showed

As in bug 742, a call to set a first TTL times out, a row is written, and the TTL is set later. The row is then copied in a change of model.
After the switch it is gone 4.5 s into a TTL of 12 s, while its original lives. Without the failed call it stays.
That breaks P224 and P14.

## Cause

`dated` and `compare` use the original's stamp as it is stored, though it counts from the old collection's `TTLSince`.

## Fix

Both use `Collection.AgedFrom`, which follows from the rule by which reads hide rows.

## Tests

`test_copy_counts_from_the_first_ttl_after_a_failed_attempt`.

## Cost

None.
