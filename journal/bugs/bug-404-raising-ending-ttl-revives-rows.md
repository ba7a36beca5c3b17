# Bug 404: Raising or ending a TTL revives rows that had just expired

State: fixed

Found by: an independent test of a marketplace's work (M14).

## How it showed

Auctions vanished from strong counts while expiry was being turned off, and then were live again.

## Cause

The old rule's last cutoff was chosen before the catalog was written, but gateways hid rows by that rule until they were fenced.

## Fix

[A change takes effect at one moment](../cluster/one-moment.md). The cutoff is chosen after the fence, and reads wait for it. This holds once the cluster's version is 34.

## Tests

`test_M14_rows_that_expire_while_expiry_is_turned_off` and `test_change_of_ttl_whose_caller_fails_half_way`.

## Cost

Raising or ending a TTL writes the catalog twice, and the collection's reads and edits wait in between. If the store fails just then, they are refused until it returns. Inserts and deletes go on.
