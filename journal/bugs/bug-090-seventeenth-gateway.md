# Bug 90: a slow gateway beyond the sixteenth holds up deletes

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A slow gateway beyond the sixteenth holds up deletes. It broke P56 of [the promises](../../test/promises/promises.md).

## Cause

A leader withholds the lease of a gateway whose link is slow, but a stream node measured its links to only the first 16 gateways, by address.
Any other kept winning new leases, and holding up deletes.

## Fix

A stream node also measures its link to any gateway that has held up a delete in the last 5 s, and goes on for as long as that gateway's lease is withheld.
The sample by which replicas compare themselves is unchanged.

## Tests

`test_slow_gateway_beyond_the_sixteenth` and `TestAGatewayOutsideTheSampleIsWatchedOnceItHoldsUpADelete`.

## Cost

Pings to those gateways; not measured. Such a gateway is found later than one in the sample, since its measurement begins only after it has held up a delete.

## Review

See [the independent review](../reviews/review-of-bounds.md).
A [later review](../reviews/review-of-the-round.md) slowed the last three of 20 gateways, with three shards, and then killed a leader. From 3 s after each event, none of 394 deletes took over 30 ms.
