# Bug 762: A trial of an older backup can still remove a newer one's TTL

State: fixed

Found by: an independent test of the fixes of imports and restores.

## How it showed

This is bug 672 with one change. Either the older backup has a TTL in seconds and the newer a `ttl_field`, or the trial is itself backed up and restored.
The newer backup's restore warns that the TTL was changed to none, and exits with 0. Ended auctions show.

## Cause

`hasLaterTTL` compares a collection only with its own backup. It takes a TTL that an earlier restore cleared, or passed on, for an operator's change.

## Fix

A restore records the TTL that it chose, and its backup's time, as `Origin.GivenTTL`. A restore of that collection's backup keeps the earlier time.
While a collection has that TTL, restores of later backups pass it over. If a restore left no such record, bug 672's comparison applies.

## Tests

`test_restore_keeps_its_ttl_after_any_trial_of_an_older_backup`.

## Cost

The record needs cluster version 34. An operator who sets the very TTL that the restore gave is taken to have changed nothing.
