# Bug 544: a record that the store cannot read is not read from its spare

State: open

Found by: an independent test of the core.

## How it showed

The store answered each read of the newest catalog record with 500. After a restart the nodes waited for the store, although the spare was sound. An unreadable record of etcd's generations kept the meta node from being ready, and stopped sealing.

Promises broken: P69, P3.

## Likely cause

`Ledger.Get` turns to the spare only for `ErrDamaged` and `ErrNotFound`. The fix of bug 439 covers `Bound.ReadAt`, and not `Get`.

## Tests

`test_a_record_that_the_store_cannot_read_is_read_from_its_spare`.
