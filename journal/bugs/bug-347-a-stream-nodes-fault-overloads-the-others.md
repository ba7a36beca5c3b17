# Bug 347: at the full load, a stream node's fault overloads the others

State: fixed

Found by: [runs of 320M rows at 25,000 queries a second](../performance/steady-full-load.md). It breaks promises 9 and 14. No answer was wrong.

## How it shows

With seven gateways that each had a read replica, pausing one of three stream nodes for 10 s failed 530,000 calls in the next 70 s. After two more faults one machine led every shard, and nothing was answered for over 40 s.
With stateless gateways, the same pause failed about 700,000 calls in 50 s. After one was destroyed, the cluster did not recover until the load stopped, four minutes later. That build already excused a leader the delay of its own feeds.

## Cause

With seven replicas, each lead sent 110 MB/s, and a machine could send about 300. A leader's pings waited behind its own feeds, so it took itself for slow. All its shards then handed over to the first follower that would do.
We infer that feeds and writes that were sent again then kept the network full.

With stateless gateways, the three replicas' machines were already 70 to 78% busy, so two could not do the work. Far more than the excess failed, and deletes did too. A fourth stream node was nearly idle, since the number of replicas follows the gateways and not the load.

## Fix

Busy leads spread within seconds and move one at a time, catching up is paced, and nothing is resent into a full link. Saturated read replicas push back on stateless gateways, and run on more stream nodes.
[The journal entry](../log/saturation.md) has each change, and the runs on capped links. The collapse with stateless gateways was not reproduced on one machine.

## Tests

`TestABusyClusterRecoversFromEachFaultOfALeader`, in the simulator, caps each stream node's bandwidth. The parts have unit tests: `TestBusyLeadsDoNotMoveTogether`, `TestABusyLeaderPacesAFollowerThatItDoesNotNeed`,
`TestAStalledFeedIsResentOnlyIfItIsSmallOrHasAGap`, `TestOnlyALostWriteIsResentToALeaderThatIsBehind`, `TestDetoursAddLittleToALinkThatKeepsStalling` and `TestAStatelessGatewayBoundsTheSearchesThatAwaitAReplica`.
