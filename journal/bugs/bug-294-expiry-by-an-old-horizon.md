# Bug 294: a paused replica expired deletes by a horizon that had been raised

State: fixed

Found by: an independent review.

## How it showed

A follower was paused, and the horizon went from 10 s to 100 s. When it woke, the shard's record lost 10,000 deletes that were under a minute old.

## Cause

Its timer fired before it had read the new catalog. Any replica may store an expired run, and the others then delete what that covers.

## Fix

Replicas and the coordinator choose the mark with `horizon.Expired`, which then reads the catalog, and starts again if the horizon has risen. Reading the catalog first would leave a pause between the two steps uncovered.

## Tests

`test_a_paused_replica_does_not_expire_by_the_old_horizon` and `TestNothingExpiresByAHorizonThatHasBeenRaised`.

## Cost

Each stream node reads the catalog once more every ten minutes.
