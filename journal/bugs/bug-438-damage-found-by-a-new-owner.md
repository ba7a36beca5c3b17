# Bug 438: damage that a new owner found was never reported

State: fixed

Found by: an independent test of the sealed side.

## How it showed

One bit of a base file was flipped in an idle collection, and one owner was lost. Its successor logged the damage every 4 s while `status` was clean. A restart of the other owner lost the rows.

## Cause

A query node named damaged files only in its answer to a Prepare, and an idle collection gets none. Restores from images, reloads and catch-ups dropped the error altogether.

## Fix

Every load, restore and application of deltas notes its damage. The node reports it twice a second, unasked, until no view names the file or 30 s have passed since a read failed (internal/role/query/damage.go). One report from the failing load would not do, since it can be lost and a node that then borrows the region never reads the file again.

Damage that an export, a backup or a read of stored vectors meets is still not reported.

## Tests

`test_S1_damage_that_a_new_owner_finds_is_mended`.

## Cost

Two small calls a second for a collection while it has damage.
