# Bug 876: A returning replica's ban deletes a listing that followed its lift

State: fixed

Found by: a reading of the fix of bug 690.

## How it showed

Cut-off replicas acknowledged a ban. After `force-recover` the operator repeated it, lifted it, and listed the key again. The replicas returned, and the row was deleted and banned.

## Cause

A lift names a ban by its ID, and the repeated ban had another. Also, a ban that the old log had itself lifted was applied, with its delete, before that lift.

## Fix

A later ban of the same key stands for a returned one that the cluster lacks. If all such bans have been lifted, the returned one is recorded with a lift, and the gateway logs the key.
The old log's own lifts are sent first, and reach a successor too.

## Tests

`test_returning_ban_spares_a_listing_that_followed_its_lift` and `TestAReturnedLiftGoesAheadOfItsBan`.

## Cost

A later ban for another reason counts as a repeat too, so its lift ends both. Two gateways' clocks decide which ban is the later.
