# Bug 487: A guarantee timestamp in the past is refused when a shard's majority returns

State: fixed

Found by: an independent test of the log and the gateways (L10).

## How it showed, and its cause

- Kind: other promise. P24. This is the error of known lead K47 ("not reproduced"); I cannot tell whether K47 had this cause.
- Queries carry their time of sending as `guarantee_timestamp`. Two stream nodes are down for 4 s. As they return, some waiting queries get
  "invalid request: guarantee timestamp is later than any that this collection has issued".
- Repeats: 3 of 3 runs of five outages each (16 and 4 queries after restarts, 8 after pauses). Control: none in 2 runs.
- Cause, by reading: internal/cluster/shardclient/barrier.go, `query.answer`, compares the token with `h.time`. The first barrier after an outage can complete
  before the new leader's first tick, while `h.time` is still that of the outage's start.

## Fix

A token is called invalid only if it is ahead of the leaders' clocks as well as their logs. Otherwise the query waits for the next tick.

## Tests

`test_L10_guarantee_timestamp_in_the_past_is_not_called_invalid`, and `TestATokenFromAnOutageWaitsForTheNextTick`.

## Cost

None.
