# Bug 467: older iterators read as of their client's last write

State: fixed

Found by: an independent test of the clients.

## How it showed

Iterators of pymilvus 2.4 and Go SDK 2.4 gave 3 of 6 rows, with no error.

## Cause

They send the time of their last write as the guarantee timestamp, which was taken for the iterator's snapshot.

## Fix

For those releases each page takes a Strong snapshot. Marking the timestamps that first pages issue was rejected, since a timestamp has no spare bit.

## Tests

`test_C2_iterator_of_a_client_that_has_written`.

## Cost

pymilvus 2.4 must connect again after the upgrade, since only Connect states its version.
