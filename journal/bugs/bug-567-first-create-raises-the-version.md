# Bug 567: The first create in a half-upgraded cluster makes every old node exit

State: fixed

Found by: an independent test of the operator's tools.

## How it showed

Start a cluster of 9c5d3a5, and create nothing. Upgrade its gateway, and create a collection. The active version becomes 34 for good, the create fails, and the old nodes exit with "this release cannot join the cluster".

## Cause

`catalog/ledger.go` gives the first catalog `compat.Newest`, whatever the live nodes support.

## Fix

The first catalog takes the newest version that every live node supports. A node that etcd does not list then is overlooked, as it is by a raise.

## Tests

`test_first_create_during_an_upgrade_does_not_raise_the_version`.

## Cost

None.
