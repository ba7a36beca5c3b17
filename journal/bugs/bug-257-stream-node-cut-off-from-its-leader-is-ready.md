# Bug 257: a stream node that is cut off from its leader alone, or in one direction, says that it is ready

State: open

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

A follower's link to the leader was cut, and its link to the other follower was not. It got no entries, and said that it was ready for the whole 20 s. When the other follower was then stopped, as in a rolling restart,
no write succeeded in the 15 s that were tried. A follower that could dial its peers, but that they could not dial, also stayed ready, and listed no problem.
That breaks P89 and P65 of [the promises](../../docs/promises.md). No answer was wrong.

## Cause

The fix of [bug 232](bug-232-cut-off-stream-node-is-ready.md) makes a node [unready](../../internal/role/stream/server.go) only if its own dials to all the other voters fail.

## Fix

None was attempted. One failing link does not show which of its ends is behind, and going by it could make a healthy replica unready during an election. The node should ask a peer that it reaches
whether the log has a leader. Until then, look for `peers_unreachable` on all of a shard's nodes before stopping one.

## Tests

`test_stream_node_that_is_cut_off_from_its_leader_alone_is_not_ready`, which is expected to fail.

## Cost

None.
