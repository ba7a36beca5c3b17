# Bug 485: A seventh gateway's joining fails a long Bounded read

State: open

Found by: an independent test of the log and the gateways (L5).

## How it showed, and its likely cause

- Kind: other promise, with no fault. P137 ("no call fails"). 2 of 2 runs. The control (a sixth gateway) passes.
- An exact search at the default level, of about 15 s, ends with "this gateway no longer follows the collection".
- Cause: internal/cluster/serving/mode.go, `replace`, closes the old logs after 7 s. In read.go, `Collection.read` starts a read that has outlived its bound again as Strong, on those closed logs.
- Fix: in `Host.Read`, on `ErrClosed`, read again from the collection that is now open.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L5_long_bounded_search_outlasts_the_joining_of_a_gateway`, expected to fail.
