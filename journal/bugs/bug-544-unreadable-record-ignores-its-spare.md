# Bug 544: a record that the store cannot read is not read from its spare

State: fixed

Found by: an independent test of the core.

## How it showed

The store answered each read of the newest catalog record with 500. After a restart the nodes waited for the store, although the spare was sound. An unreadable record of etcd's generations kept the meta node from being ready, and stopped sealing.

Promises broken: P69, P3.

## Cause

`Ledger.Get` turns to the spare only for `ErrDamaged` and `ErrNotFound`. The fix of bug 439 covers `Bound.ReadAt`, and not `Get`.

## Fix

Both kinds of read tell an unreadable object from an outage in the same way, and a ledger then reads the spare. An unreadable record counts as published only if it has a spare,
since a store may also fail on a name that it does not have.

## Tests

`test_a_record_that_the_store_cannot_read_is_read_from_its_spare`.

## Cost

Up to three more requests for each failed read of a whole object.
