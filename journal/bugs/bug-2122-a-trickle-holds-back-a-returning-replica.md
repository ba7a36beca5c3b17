# Bug 2122: After a burst of writes, a trickle keeps a replica from catching up

State: open

Found by: an independent test of early elections, seals from node to node, pacing and refusals. 9f9d0494 does not have it.

## How it showed

A stream node was down for 10 s, during a load of 75 MB. The load ended, and small inserts went on at about 0.6 MB a second. The node was ready 26 s after its restart. Without those inserts it was ready in half a second.
When the 75 MB stayed unsealed for want of an index node, a spare had not replaced a dead replica after 100 s. [The manual](../../docs/operate/alerts.md) says about 10 s.

Meanwhile the shard has no replica to spare, though the links are idle.

## Cause

A follower that is behind is [sent three bytes](../../internal/storage/raftlog/catchup.go) for each that is being proposed, once the log takes 16 KiB a tick. That makes up for an absence quickly only if the rate of writes has not fallen since.
Just above that threshold, any backlog is cleared at under 1 MB a second.

## Fix

None yet. The follower's credit could have a floor for each tick, of several megabytes a second.

## Tests

`test_a_trickle_of_writes_does_not_hold_back_a_returning_replica`. Its control's inserts stay below the threshold.
