# Bug 89: a lossy leader keeps its lead under large inserts

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A leader that lost one packet in twenty kept its lead while a loader sent 5 MB every second. That broke P56 of [the promises](../../test/promises/promises.md).
After a first fix the test passed four times, and then failed in CI: the lossy leader kept its lead, and 13 of 200 strong reads took over 150 ms.

## Cause

Staging a large write delays a leader's own pings, so for 2.5 s afterwards it takes 60 ms off its measured delay before it compares itself
with its followers. The loss adds only about 20 ms, so a large insert every second hid it for good. The first fix removed that cause.

The logs of the failure in CI show two more, which acted together. The test makes two leaders lossy, one after the other.

1. The first lossy leader handed over at a delay of 21.6 ms, and its fault then ended. A replica that recovers so soon was taken to have been slow because it led, so it went on reporting 21.6 ms for a minute.
2. Its heir handed over too, 0.28 s later, at 14.7 ms against 1.5. It had lost packets to the lossy node, and the third replica by chance had not yet. So it reported its old figure for a minute as well.

The third replica then became lossy, and needed a delay of over 52 ms to count as far worse than either follower.

There was also little margin. A leader's loss had to exceed three times a follower's whole delay, plus 8 ms, so a busy follower at 4 ms was enough to hide it.

## Fix

The transport tells a lost packet from a busy sender: a ping that takes 200 ms although its sender never stalled counts towards `Link.Loss`. In [the comparison](../../internal/role/stream/shard/slow.go):

- Replicas report their loss beside their delay, and a leader's loss is compared with a follower's loss. It never hands over to a follower whose whole delay is greater.
- A leader counts as lossy only if its links to at least two nodes have lost packets. Loss towards one follower alone is not held against it.
- The figure that a replica goes on reporting after a hand-over leaves out its loss, unless it has handed over twice in a minute. The rest of the figure still keeps the lead from going round busy nodes.

## Tests

`test_lossy_leader_under_large_inserts`, unchanged, allows 10 s. Under the large inserts the lead moved after 1.0 to 1.9 s in four runs on four cores,
and after 1.1 to 2.7 s in three runs on two, where the test asks for six. No run had a hand-over besides those of its two lossy leaders.

`TestALossyLeaderHandsOverToReplicasThatWereLossyBefore` shows the first cause, `TestALeaderDoesNotBlameItselfForALossyFollower` the second, and `TestStagingDoesNotExcuseLostPackets` the margin.
`TestTheLeadDoesNotGoRoundWhenLeadingMakesANodeSlow`, `TestALossyLeaderDoesNotHandOverToASlowerFollower` and `TestALatePingCountsAsLossOnlyIfItsSenderKeptRunning` guard the other side.

## Cost

One timer for each ping, and one more field in each Raft message, in version 31 of the protocol; not measured. If leading itself makes a node lose packets, the lead can move five times in a minute instead of twice.
While it stages writes, a leader with a steady delay of a few tens of milliseconds still keeps its lead, and so does one that loses packets only towards a single gateway.

## Review

See [the independent review](../reviews/review-of-bounds.md) of the first fix, and [that of the second](../reviews/review-of-slow-nodes-and-stores.md).
