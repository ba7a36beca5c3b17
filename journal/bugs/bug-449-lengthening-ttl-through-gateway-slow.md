# Bug 449: Lengthening a TTL through a gateway with a slow clock revives expired rows

State: fixed

Found by: an independent test of disks and clocks (D2).

## How it showed, and its cause

- Kind: wrong answer. Promises: P225 ("a longer one, or none, revives nothing"), P133 ("deleted in about 5 s"), P62.
- What happens: gateway-1 of two is a minute slow, and the TTL is 5 s. 17 s after the inserts, gateway-2 (right) shows the rows gone. The TTL is raised to a day through gateway-1, whose clock is then put right.
  Gateway-2 now returns the rows again. That is so in some of 8 collections: by the code, those whose purger is the slow gateway.
- Trigger: one slow gateway, and a change of TTL through it. It is a neighbour of K21, but lasts, and shows at healthy gateways.
- Repeats: 3 of 3 (rows came back in 3, 5 and 3 of 8 collections). The control passes 3 of 3.
- Cause: `SetTTL` records the cutoff at `min(now, logTime + 1 s)`. internal/role/gateway/purge.go `purge` also takes the earlier clock, and `purges` gives each collection to one gateway, so nobody else deletes the rows.

## Fix

The old TTL's cutoff is taken from the [one clock](../api/one-clock-for-expiry.md) by which every gateway hid the rows. A slow gateway still purges late, but nothing comes back.

## Tests

`test_D2_a_longer_ttl_set_through_a_slow_gateway_revives_nothing`. Also `TestTheTimeIsRightThoughSomeClocksAreNot`.
