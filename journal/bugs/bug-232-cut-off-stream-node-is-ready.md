# Bug 232: a stream node that was cut off from its peers said that it was ready

State: partly fixed. The rest is [bug 257](bug-257-stream-node-cut-off-from-its-leader-is-ready.md).

Found by: an independent tester of the cluster's core.

## How it showed

A follower's links to both other replicas were cut. It was 15 s and 100 inserts behind and had no leader, and its `/status` still said `"ready": true`, although it did list the problem `peers_unreachable`.
That breaks P89 of [the promises](../../test/promises/promises.md). An operator who goes by readiness alone could stop a second replica, and so stall the shard. No answer was wrong.

## Cause

A replica that has caught up once stays in the serving phase, and [readiness](../../internal/role/stream/server.go) asks only for that phase.

## Fix

A node is not ready while one of its replicas has no leader, and it has been unable for 6 s to connect to any of that log's other voters, all of which etcd lists as alive.
Having no leader is not enough to go by, because every replica would then be unready during a slow election, and the survivors would be while a majority is down.

A node that is cut off from its leader alone, or in one direction, still says that it is ready (bug 257).

## Tests

`test_stream_node_that_is_cut_off_from_its_peers_is_not_ready`. `test_stream_node_whose_peers_are_dead_stays_ready` guards against going too far.

## Cost

A process that is also a gateway is unready as a whole in this state. The node still says that it is ready for the first 6 s or so, as the problem `peers_unreachable` takes as long to appear.
