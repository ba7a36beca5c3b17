# Bug 762: A trial of an older backup can still remove a newer one's TTL

State: open

Found by: an independent test of the fixes of imports and restores.

## How it showed

This is bug 672 with one change. Either the older backup has a TTL in seconds and the newer a `ttl_field`, or the trial is itself backed up and restored.
The newer backup's restore warns that the TTL was changed to none, and exits with 0. Ended auctions show.

## Likely cause

`hasLaterTTL` compares a collection only with its own backup. It takes a TTL that an earlier restore cleared, or passed on, for an operator's change.

## Tests

`test_restore_keeps_its_ttl_after_any_trial_of_an_older_backup`.
