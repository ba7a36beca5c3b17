# Bug 347: at the full load, a stream node's fault overloads the others

State: fixed

Found by: runs of 320M rows at 25,000 queries a second, on the work that commit e5c8c0f2 keeps. It breaks promises 9 and 14. No answer was wrong.

## How it showed

With seven gateways that each had a read replica, pausing one of three stream nodes for 10 s failed 530,000 calls in the next 70 s.
After two more faults, one machine led every shard, and nothing was answered for over 40 s.

## Cause

Each lead sent 110 MB/s, and a machine could send about 300. A leader's pings waited behind its own feeds, so it took itself for slow, and all its shards moved to one follower.
We infer that the feeds and writes that were sent again then kept the network full.

## Fix

We ported the three changes that stop messages from being sent again into a full link. No message changed its format.

| Before | Now |
|---|---|
| A feed that stalled for 300 ms was sent again, up to 4 MB | Above 32 KiB, the leader sends an empty piece, and resends only if that reveals a gap |
| A write was sent again after 0.6, 1.8 and 4.2 s | Not while the leader is still answering earlier ones |
| A detour sent a link's queue twice more | Beyond 256 KiB, detours may resend a sixteenth of the traffic |

Those were not enough: in the simulator, an insert still took seconds after a fault. So the rest of e5c8c0f2's changes followed.
Busy leads spread within seconds and move one at a time, catching up is paced, and saturated read replicas push back on stateless gateways.
[The journal entry](../log/saturation.md) has each change, and the runs on capped links. The load of a replica's node is an extension that older releases skip.

## Tests

`TestAStalledStreamIsResentOnlyIfItIsSmallOrHasAGap`, `TestOnlyALostWriteIsResentToALeaderThatIsBehind` and `TestDetoursAddLittleToALinkThatKeepsStalling`.
`TestABusyClusterRecoversFromEachFaultOfALeader` caps each stream node's bandwidth in the simulator. `TestBusyLeadsDoNotMoveTogether` and `TestABusyLeaderPacesAFollowerThatItDoesNotNeed` test the later changes.

## Cost

When the end of a feed is lost, and over 32 KiB were in flight, it is sent again one round trip later. A paced follower leaves its shard without a spare replica for longer.
