# Bug 450: After the stream nodes' clocks were ahead, new rows outlive their TTL

State: fixed

Found by: an independent test of disks and clocks (D3).

## How it showed, and its cause

- Kind: wrong answer. Promises: P133 ("by the gateway's clock", which was never wrong), P224, P62. The alert ClockJumped says only that "reported timestamps are off".
- What happens: the stream nodes are 1 h ahead for 80 s, and are put right. A row inserted after that, under a TTL of 10 s, is still returned by a strong query 17 s later.
  By the code it lives an hour too long, and new rows are affected for two hours, since a log that is ahead runs at half speed. A step of a year would in effect turn expiry off.
- Trigger: a forward step of all three stream nodes' clocks for over a minute. The leader's alone does no harm.
- Repeats: 3 of 3 (one with an earlier form of the case). The control passes 2 of 2.
- Cause: internal/role/gateway/hidden.go `stamp` uses `Host.Clock` (internal/cluster/serving/catalog.go), the later of the gateway's clock and the logs'. `Visible` and `purge` judge that stamp by the gateway's clock, or the earlier of the two.

## Fix

Rows are stamped by the [one clock](../api/one-clock-for-expiry.md) that judges them, and no longer by the logs' timestamps.

## Tests

`test_D3_rows_expire_once_the_logs_clocks_are_right_again`. Also `TestTheTimeIsRightThoughSomeClocksAreNot`.
