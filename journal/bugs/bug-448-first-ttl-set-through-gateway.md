# Bug 448: A first TTL that is set through a gateway with a fast clock keeps older rows too long

State: fixed

Found by: an independent test of disks and clocks (D1).

## How it showed, and its cause

- Kind: wrong answer. Promises: P224 ("older rows count from when the TTL was first set"), P133, P62.
- What happens: gateway-1 is 24 h ahead for the one call that sets a TTL of 5 s. 20 s later, with all clocks right, strong queries at both gateways still return the older row. A row written after it has expired. By the code it stays for a day.
- Trigger: one gateway's clock ahead during that call.
- Repeats: 3 of 3. The control passes 3 of 3.
- Cause: internal/storage/catalog/expiry.go `SetTTL` makes `max(now, logTime)` the default of `$written`.

## Fix

Older rows are dated by the [one clock](../api/one-clock-for-expiry.md) that stamps and judges all expiry, in which the stream nodes outvote a gateway.

## Tests

`test_D1_older_rows_expire_after_a_ttl_set_through_a_fast_gateway`. Also `TestTheTimeIsRightThoughSomeClocksAreNot`. `test_a_fast_gateway_stamps_and_exports_by_the_right_time` covers writes and exports, which share their reader with backups.
