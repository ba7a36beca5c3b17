# Bug 257: a stream node that is cut off from its leader alone, or in one direction, says that it is ready

State: fixed

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

A follower's link to the leader was cut, and its link to the other follower was not. It got no entries, and said that it was ready for the whole 20 s. When the other follower was then stopped, as in a rolling restart,
no write succeeded in the 15 s that were tried. A follower that could dial its peers, but that they could not dial, also stayed ready, and listed no problem.
That breaks P89 and P65 of [the promises](../../test/promises/promises.md). No answer was wrong.

## Cause

The fix of [bug 232](bug-232-cut-off-stream-node-is-ready.md) makes a node [unready](../../internal/role/stream/server.go) only if its own dials to all the other voters fail.

## Fix

A replica that hears no leader [asks its peers](../../internal/role/stream/leftout.go) for their reports once a second. If three checks in a row find that one of them hears a leader, the node is unready.
Going by one failing link was rejected, since that does not show which of its ends is behind.

## Tests

`test_stream_node_that_is_cut_off_from_its_leader_alone_is_not_ready`.

## Cost

One call a second to each peer, while some log has no leader.
