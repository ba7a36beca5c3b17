# Bug 1620: a replica that gets its vote while it is behind stalls commits

State: fixed

Found by: the full load on real machines.

## How it showed

A stream node lost its power, and came back while its replicas were being replaced. Strong reads and writes then stalled for 0.8 s. Every answer was right.

## Cause

A learner was given its vote once it was within a second or two of the leader. The log then had four voters and needed three, and both the learner and the returning node were behind.
The leader went on pacing the entries of each, because it counted the other as able to commit without it.

## Fix

Under steady load a learner [must draw level](../../internal/storage/raftlog/followers.go) first, or else have come near 5 s ago. A follower is [paced](../../internal/storage/raftlog/catchup.go) only while a majority is not behind.
In the simulator the slowest strong read took 213 ms before, 25 with the first change, 48 with the second, and 25 with both. `TestReplacingAReplicaStallsNoCall` has that story.

The first fix counted the 5 s afresh whenever the learner was not near, which one with a slow disk is not once a second. It would never have voted under steady load. We saw that on reading it again, and it has a test too.
