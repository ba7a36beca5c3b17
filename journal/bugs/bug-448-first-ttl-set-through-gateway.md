# Bug 448: A first TTL that is set through a gateway with a fast clock keeps older rows too long

State: open

Found by: an independent test of disks and clocks (D1).

## How it showed, and its likely cause

- Kind: wrong answer. Promises: P224 ("older rows count from when the TTL was first set"), P133, P62.
- What happens: gateway-1 is 24 h ahead for the one call that sets a TTL of 5 s. 20 s later, with all clocks right, strong queries at both gateways still return the older row. A row written after it has expired. By the code it stays for a day.
- Trigger: one gateway's clock ahead during that call.
- Repeats: 3 of 3. The control passes 3 of 3.
- Cause: internal/storage/catalog/expiry.go `SetTTL` makes `max(now, logTime)` the default of `$written`.
- Fix: refuse a change of TTL while the gateway's clock and the logs' (read freshly) differ by more than a few seconds.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_D1_older_rows_expire_after_a_ttl_set_through_a_fast_gateway`, expected to fail.
