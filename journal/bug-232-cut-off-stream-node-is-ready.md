# Bug 232: a stream node that is cut off from its peers says that it is ready

State: open

Found by: an independent tester of the cluster's core.

## How it showed

A follower's links to both other replicas were cut. It was 15 s and 100 inserts behind and had no leader, and its `/status` still said `"ready": true`, although it did list the problem `peers_unreachable`.
That breaks P89 of [the promises](../docs/promises.md). An operator who goes by readiness alone could stop a second replica, and so stall the shard. No answer was wrong.

## Cause

A replica that has caught up once stays in the serving phase, and [readiness](../internal/stream/server.go) asks only for that phase.

## Fix

None was attempted. Having no leader is not enough to go by, because every replica would then be unready during a slow election, and the survivors would be while a majority is down.
The node needs evidence that the shard has gone on without it, and there was no time to build and test that. Until then, check that `tidewater status` shows no problem before stopping a stream node.

## Tests

`test_stream_node_that_is_cut_off_from_its_peers_is_not_ready`, which is expected to fail.

## Cost

None.
