# Bug 2212: A canary that the primary moved hides the takedowns under another alias

State: fixed

Found by: an independent test of the last fixes. It came with the fix for bug 2180.

## How it showed

The primary switches a canary alias, and then takes a row down under the main one. In the new cluster both aliases are switched. `repeat-takedowns` leaves the row in the new collection, and warns only of the canary.

## Cause

`targets` in [promotion.go](../../internal/api/admin/promotion.go) judges an heir by the first of the names that it has inherited.

## Fix

An heir is owed the takedowns under each of its names, so it takes the widest of their intervals.

It costs nothing.

## Tests

`test_repeated_takedowns_follow_an_alias_that_the_primary_did_not_move`, which has a control.

## Cost

None yet.
