# Bug 818: A returning replica's takedown can still miss the name's next holder

State: fixed

Found by: an independent test of the core.

## How it showed

As in bug 786, cut-off replicas acknowledge a takedown after `force-recover --accept-data-loss`, and return after a switch. It reaches the old collection, but the row still shows under the alias.
That happens to a ban if no forwarding was set, and to a delete if the guide's `copy()` wrote the same version again after the switch.
That breaks P201, and for a ban P103 and P128.

## Cause

`forwardSuperseded` reaches only a successor, although bans follow the name. It also takes a late copy for a new listing. The fix of bug 786 lists both among its limits.

## Fix

A returned ban now also goes to the present holder of every name that its collection has given up since the loss. A conditional copy is an edit, so the fix of bug 730 no longer takes it for a listing.

## Tests

`test_takedown_of_a_returning_replica_follows_the_name`.

## Cost

None was measured. If the old collection has been dropped by then, its replicas still discard what they hold.
