# Bug 428: After a forced recovery, a dropped partition's rows return and cannot be dropped again

State: open

Found by: an independent test of the operator's tools (O18).

## How it showed, and its likely cause

- Kind: wrong answer (an acknowledged takedown shows). Promises: P131, P93, P201.
- What happens: the drop's deletes are among the writes that `force-recover --accept-data-loss` gives up. It says to repeat the takedowns. The repeated `partitions/drop` returns 0, and strong queries still return all the rows, which are now in no partition. A repeated delete by filter works.
- Trigger: the surviving replica was down during the drop, nothing was sealed, and the gateways restarted.
- Cause: `Collection.ForgetPurged` (internal/storage/catalog/expiry.go; called by `Gateway.purge`) forgets the partition before its deletes are sealed, and `DropPartition` of a missing name does nothing.
- Fix: forget only once the deletes are sealed; or have a drop, and force-recover, purge rows whose partition is not listed (`Server.snapshot` already filters so).

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_O18_takedown_can_be_repeated_after_a_forced_recovery`, expected to fail.
