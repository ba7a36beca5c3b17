# Bug 482: With stateless gateways, a long read fails when its stream node pauses

State: open

Found by: an independent test of the log and the gateways (L8).

## How it showed, and its likely cause

- Kind: other promise. P137, P52. 2 of 2 runs. The controls (no pause; local replicas) pass. The test pauses each stream node in turn, since it cannot tell which serves the read.
- An exact strong search ends with "a read replica has stopped answering".
- Cause: internal/cluster/replicaclient/call.go. `await` gives up the call once a poll is 200 ms late. `retry` counts its 3 s (`replicaWait`) from the call's start, so there is no second attempt.
- Fix: count `replicaWait` from the last failure, or leave the first call open as writes do.

## Fix

None has landed. Any cause or fix above comes from reading the code.

## Tests

`test_L8_long_search_outlasts_a_short_pause_of_one_stream_node`, expected to fail.
