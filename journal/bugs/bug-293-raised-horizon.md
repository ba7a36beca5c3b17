# Bug 293: raising the horizon let in a request whose takedown had expired

State: fixed

Found by: an independent review.

## How it showed

With a horizon of 10 s, a REST upsert that was 70 s late was refused. After `tidewater horizon 168h`, the same request applied and undid a takedown.

## Cause

The gateway compared a request's age with the new horizon, while the records reached back only as far as the old one.

## Fix

The catalog notes when the horizon was raised, and from what. Gateways allow that age plus the time since, up to the new horizon.
A shard could instead compare the send time with its expired frontier. But that is log time, so after one forward jump of its clock it would refuse every dated insert.

## Tests

`test_a_raised_horizon_admits_no_request_that_it_refused` and `TestARaisedHorizonTakesEffectAsTimePasses`.

## Cost

Raising the horizon does not admit requests that are already too old. The time since the rise is read from wall clocks, so a gateway whose clock is fast follows the rise that much sooner.
