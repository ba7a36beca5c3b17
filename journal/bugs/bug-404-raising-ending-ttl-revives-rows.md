# Bug 404: Raising or ending a TTL revives rows that had just expired

State: open

Found by: an independent test of a marketplace's work (M14).

## How it showed, and its likely cause

- What: about 25 auctions (a quarter of a second's worth) vanish from Strong counts, and then are live again.
- Promise: P225. Trigger: no fault; a store whose requests take 30 ms.
- Repeats: 5 of 5. Control 5 of 5.
- Cause: storage/catalog/expiry.go SetTTL records the cutoff before the catalog is written, but gateways hide by the old rule until they learn the new one.
- Fix: keep the old rule in force through the fence, and record its cutoff in a second step.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_M14_rows_that_expire_while_expiry_is_turned_off`, expected to fail.
