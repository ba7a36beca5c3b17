# Bug 487: A guarantee timestamp in the past is refused when a shard's majority returns

State: open

Found by: an independent test of the log and the gateways (L10).

## How it showed, and its likely cause

- Kind: other promise. P24. This is the error of known lead K47 ("not reproduced"); I cannot tell whether K47 had this cause.
- Queries carry their time of sending as `guarantee_timestamp`. Two stream nodes are down for 4 s. As they return, some waiting queries get
  "invalid request: guarantee timestamp is later than any that this collection has issued".
- Repeats: 3 of 3 runs of five outages each (16 and 4 queries after restarts, 8 after pauses). Control: none in 2 runs.
- Cause, by reading: internal/cluster/shardclient/barrier.go, `query.answer`, compares the token with `h.time`. The first barrier after an outage can complete
  before the new leader's first tick, while `h.time` is still that of the outage's start.
- Fix: compare with the leaders' clocks too (`beganClock`).

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L10_guarantee_timestamp_in_the_past_is_not_called_invalid`, expected to fail.
