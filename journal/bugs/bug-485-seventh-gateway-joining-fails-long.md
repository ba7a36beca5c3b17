# Bug 485: A seventh gateway's joining fails a long Bounded read

State: fixed

Found by: an independent test of the log and the gateways (L5).

## How it showed, and its cause

- Kind: other promise, with no fault. P137 ("no call fails"). 2 of 2 runs. The control (a sixth gateway) passes.
- An exact search at the default level, of about 15 s, ends with "this gateway no longer follows the collection".
- Cause: internal/cluster/serving/mode.go, `replace`, closes the old logs after 7 s. In read.go, `Collection.read` starts a read that has outlived its bound again as Strong, on those closed logs.

## Fix

A read that fails as unavailable after its collection has handed over starts again on the successor, as a Strong read.

## Tests

`test_L5_long_bounded_search_outlasts_the_joining_of_a_gateway`.

## Cost

Such a read takes about twice as long, as any Bounded read does that outlives its bound.
