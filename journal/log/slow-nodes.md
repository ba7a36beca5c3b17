# Slow and lossy nodes

## The problem

When one shard leader of four sent with 100 ms of delay, every strong query took 420 ms, for as long as the delay lasted. With 5% loss
instead, their p99 was 130 to 140 ms. Raft replaces a leader only when its heartbeats stop, and our
[hand-over for a hidden leader](hidden-leader.md) only when no gateway hears it at all. A strong query needs every shard, and makes about
four trips through each leader, so one slow node slowed every client.

A slow gateway had the same effect on deletes. Its lease was revoked when it held one up, but it then caught up, was given another, and held up the next.

## Why the tests missed it

The suite did delay a leader by 300 ms, but judged only whether answers were right and whether service resumed. No scenario judged
latency. We had seen the pauses, and listed them as not promised.

## Finding the slow node

The options were compared on paper, and only the last was built.

| Option | Verdict |
|---|---|
| The leader steps down when its commits or grants are slow | It cannot tell its own slowness from everybody's, so a saturated cluster would elect for ever |
| Gateways complain, as they do of a hidden leader | A slow gateway would complain of every leader. It also says nothing of which follower would do better |
| The coordinator collects delays and orders moves | It surveys once a second, may itself be on the slow machine, and is meant to be on no path that service needs |
| Time the Raft messages that flow anyway | Free, but followers exchange none, and gateways do not talk to them. A leader that is slow only towards gateways looks well |
| The kernel's count of retransmissions | It sees loss well, but not delay or a starved process, and only on Linux |
| Each stream node times pings to its peers and the gateways, and replicas compare the results | Chosen. It covers all of those causes with one number, and costs the same however many shards there are |

Three details of the [pings](../../internal/net/transport/link.go) matter. They are timed from when they were due, because a process that is stopped four fifths of the time
would otherwise see only quick round trips. They have their own connection with one outstanding, because a busy connection repairs a loss
in a few milliseconds and would hide it, whereas a lone packet always costs 200 ms. And after a late ping they go five times as often for 2 s, which
dilutes a single stall and soon collects more evidence of a lasting fault.

## Deciding

Each replica tells each peer its mean delay to the other voters plus that to the gateways, [leaving out](../../internal/role/stream/shard/slow.go) the link between the two.
Any third node that is slow then adds the same to both figures. The leader hands over when its figure has been over three times a follower's, plus 8 ms, for 250 ms.
We reasoned those numbers out and did not tune them: 5% loss adds about 20 ms to the figure, and one stall of any length at most about 7.

- **Saturation.** If the work of leading is what makes a node slow, the next leader will be slow too. A replica that recovers as soon as it has handed over
  therefore goes on reporting its old figure for a minute. We first thought of doubling a wait after each move, but then the fourth of several real faults in a row would have had no remedy.
- **The balancer.** The leader refuses the coordinator's request to hand over to a follower that has been far slower in the last 10 s. The coordinator already handles a refusal.
- **Very long delays.** Raft abandons a transfer after 500 ms, before a follower 600 ms away can confirm that it has caught up. The leader repeats it at once, without taking writes in between, for up to 1.2 s.
- **A cut is not slowness.** A link that answers nothing gives no samples. Detours and the rule for hidden leaders still deal with it.
- **A slow disk moves nothing.** The two other replicas commit without it, even if it is the leader's.

A gateway gets no lease while its link is far worse than another gateway's, if it has twice held up a delete for 80 ms or its link takes that long.
It also gets none if a replica on the same node is known to be slow. Without that rule `slow-machine` failed once: a lossy machine handed over its leads after 2.6 s,
the new leader began counting its gateway's stalls from zero, and deletes took up to 230 ms until 3.5 s.
That was only half the cause, and the scenario failed again, with slow deletes until 3.7 s. The gateway still had the old leader's lease, and a new leader revoked none for most of a second. A lease that is withheld is now also revoked at once.
A single revocation would be too little to go on, since a busy gateway earns one at 30 ms, and one without leases reports that it is not ready.

One pause used to count as both of those held deletes. We found that in seed 11624 of the simulator, the only failure in 2,800 seeds that we had not run before: a bounded query took 229 ms.
A gateway had woken from a pause of 2 s and won a lease at once, because it owed only what had been logged before the pause. It held up a delete while it caught up, and so had no lease for 3 s. A cut of 19 ms then lost a piece of its feed.
Our first guess was the late answer to a ping, but printing both conditions showed the held delete. A gateway that has been silent for 500 ms, and whose lease has ended, must now catch up before it gets another.
We could instead have excused the second held delete, but that delete would still have waited. A lost piece of a feed is still sent again only after 300 ms.

## Results

These are single runs of `tidewater bench` at 1,000 queries/s on 50,000 rows and four shards, with thirteen processes on four cores and their folders in memory.
The fault was on the stream node that led most. Loss was real, by nftables in a network namespace. Each figure is for the first 5 s of the measured window, which began 3 to 4 s after the fault.

| Fault | Strong p50 and p99 before, ms | After | The node led nothing after |
|---|---|---|---|
| None | 9, 18 | 9, 17 | |
| It sends with 100 ms of delay | 401, 418 | 11, 19 | 0.8 s |
| 5% of what it sends is lost | 10, 173 | 10, 20; and 10, 18 | 1.5 s; and 1.7 s |

The idle cluster used 0.22 cores where it had used 0.19, which is the cost of twelve links' pings. Offered 12,000 queries/s for 31 s, of which it
could serve under 5,000, it held one election. We did not record whether that was the balancer's.

In the new scenarios, with folders in memory, the worst p99 from 3 s after a fault on a leader or a gateway was 26 ms for queries and 27 ms for writes.
With every role on each of three machines it was 64 and 35.
The slowest case to mend is 300 ms of delay each way, since every sample and every step of the transfer takes 600 ms. Strong queries then waited for up to 2.4 s, and deletes 2.9.

## What failed on the way

- **Two scenarios failed on a machine that other work was using**, at load averages of 76 and 160. Their author ran them again with folders in memory, a fresh seed and a later
  commit. They passed, but that says nothing about the failures, so somebody else then read the kept histories. In both, the leads had moved within 1 s and bounded queries kept a p99 under 10 ms,
  so what stalled was commits. With one node slow, as with one dead, each commit needs both other disks.
  - In `slow-leader-in-part` (seed 6722317446398267539), with 100 ms towards the gateways, the p99 was 451 ms for inserts, 459 for deletes, 428 for strong and 334 for session queries. **The disk explains this.**
    The suite's own one-byte syncs took 246 to 343 ms at the moments of the worst calls, and about 458 log syncs took over 64 ms. That count was then made from two readings, and could be out by some tens.
  - The same run also failed its next fault, slow syncs on the leader, with 179 ms for inserts, 176 for deletes and 130 for strong queries. **The disk is the likely cause.** There were 215 slow syncs, where the fault
    alone made 150 in another run, but the one slow sync that the suite saw for itself came 2 s before the slow calls.
  - In `slow-leader` (seed 16193857909323714394) the inserts' p99 was 151 ms, from stalls of up to 191 ms at 3 s and 9 s into the fault. **The disk is plausible, but not proved.** Slow log syncs were not yet counted, and the suite notes its own only above 200 ms.
- **A gateway exited without a word** in one run of `slow-gateway`, while the test had it stopped. That was in the same second as the shell that had started the test ended, which we take to be the cause, but did not prove. It has not recurred.
- **On shared machines, deletes came close to the limit**, at 143 ms with 300 ms of delay, because the new leader let the slow machine's gateway hold up two more. So a link that slow now needs no such proof.
- **That change broke promise 9** in three of 1,200 simulator seeds. A gateway that woke from a pause had one late ping in its window, and so went without leases for 3 s. If a leader
  failed just then, its bounded queries waited. A mean is now taken over at least three samples.

## Two failures beside another cluster

The whole suite was then run at eaf4d8c on virtual machines of eight cores, with two clusters at a time on each. Two of these scenarios failed. No log sync took over 64 ms in either fault.

| Scenario and seed | Fault | p99, ms | The leads had moved after | The neighbour |
|---|---|---|---|---|
| `slow-leader`, 3215210481169676545 | 15 ms each way | Strong 80.9 | 1.1 s | `every-workload-overlapping` |
| `slow-leader-in-part`, 10134376841299250054 | 100 ms towards the stream nodes | Bounded 83, with inserts at 83 and strong at 72 | 0.75 s | The end of `fail-at-each-step` |

Our first guess was a late hand-over, but the logs show that no lead moved late or came back. Our second was that each neighbour had restarted all its nodes in the judged window.
That was wrong too, as the second row below shows. These are all the runs that we made to find the cause, on two other machines of that size, with folders on disk and the failed runs' seeds.

| What was judged | Beside it | Worst p99 of a query in each window, ms |
|---|---|---|
| Both scenarios, unchanged | Nothing | 17 to 22 |
| No fault | A cluster that restarts all its nodes every 6 s or so | 16 to 32 |
| No fault | A cluster that by turns fails every read and restarts | 16 to 34 |
| No fault | `every-workload-overlapping` | 71, **82**, 30 and 60; then 15, 18 and 18 once it had ended |
| 100 ms towards the stream nodes, in six fresh clusters | Nothing | 17 to 19, and bounded 4 or 5 |
| The same, seven times in one cluster | `fail-at-each-step` | 20 to 33; then 43, with bounded at 40, as it ended; then 17 |

**The neighbour caused the first failure.** Beside it, a cluster with no fault at all broke the same limit, with the machine under a fifth idle. In the failed run, too, strong queries
took 35, 50 and 81 ms in the three faults that had that neighbour, and 18 and 19 in the two harsher ones that had none.

**The neighbour probably caused the second, but we did not reproduce a failure.** Its history was not brought back from the machine. Bounded queries do not wait for a commit, yet were as slow as inserts, which points to a stall of the machine or of the
test's own process. The same shape came back, at half the size, in the one window in which `fail-at-each-step` ended. All its probes that took over 45 ms were sent within 0.2 s, at about the time when that scenario's
history was being checked, which happens in the process that also times the calls.

The promise is for a cluster that met the limits before the fault, and these runs did not give it one. So the suite now runs the seven scenarios that judge a p99 one at a time, after all the others.
We changed nothing in the system, and no limit, timing, load or seed. It adds about eight minutes to a full run. It does not protect them from other programs on the machine.

With that change, each of the two was run once with its seed and its former neighbour selected, and once with the seed that had failed on the busy disk, all with folders on disk.
All four passed. The worst p99 was 45 ms for queries and 54 for writes. The other five scenarios were not run again.

## A check of the scenarios for silent query nodes

`brief-and-long-cuts` requires that a query node still owns a region throughout 10 s of silence. Compaction places its outputs only on nodes that answer, so it could empty that node and fail a correct system, though we have not seen that since the
[planner was fixed](after-a-fault.md#regions-moved-away-and-back). It was proposed to require instead that the coordinator does not log the node as gone or down. **That is less strict, so we did not make the replacement.**
We planted a bug that takes a silent node's regions at its first failed call without giving the node up. The existing check failed on both 10 s faults, and the proposed one passed.
A replacement as strict would have to follow each region through the views, and excuse only those that were compacted. It is not written.

The same scenario covers a query node that is given up and then returns, by its cut and its pause of 20 s. The older scenarios' 15 s only just pass the 13 or 14 s that giving up takes, and we do not count on them.
But it inferred the giving up from the loss of regions, and did not require that the node was used again. It now also requires the coordinator's log line after 20 s and none after 10 s, and that the node owns a region after its return. It passed its one run with those checks.

## A large insert looked like a slow leader

At 46e79b4, a test that sends five inserts of 60 MB to a healthy shard, and allows no election, failed in one run of three on an idle machine. The leader's log says why: its figure was 20.5 ms against
a follower's 4.0, so it handed over, which took 3 ms. The write itself had kept it busy, and would have done the same to any leader. No scenario for slow nodes sends large writes, and the tests of large writes are older than the hand-over.

For 2.5 s after it stages part of a write, a leader now discounts its own figure by 60 ms. Never handing over while staging would have let a stream of large inserts keep a really slow leader in place.
The price is that under such a stream a leader with 5% loss, or a few tens of milliseconds of delay, may keep its lead. For loss that was [bug 89](../bugs/bug-089-lossy-leader.md), which is fixed.
That test then passed in three runs, as did `slow-leader`, `slow-leader-in-part` and four scenarios with heavy writes in one each. Since it had failed only now and then, that is weak evidence.

## A bulk load looked like a slow leader

In [a load on real machines](../performance/steady-full-load.md), a leader sent each row about six times, and its pings waited 20 ms behind that. Its figure was 40 to 60 ms against an idle follower's 8.
Every shard that it led chose the same idle follower, so all three leads went round together, and one machine's 380 MB/s held the load to 140,000 rows a second. One shard reached term 24 in 15 minutes.
Holding the old figure down for a minute only set the period of that tour.

A leader that logs 16 MiB in a second now gets the allowance of one that is staging. Above that rate a leader whose links are up to about 30 ms slower is no longer replaced.
It is half a cure. Just after a restart, with writes stalling, the leads still moved together once. The balancer then could not spread them, apparently because no follower of a saturated leader is ever level with it,
and one follower restored snapshot after snapshot. We slowed the load for 90 s to let it. After that the three leads stayed apart, at 210,000 rows a second, and sealing was the limit.
[A later entry](saturation.md) has the other half.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Faults

| Fault | Response |
|---|---|
| The path from a gateway to the leader stalls | Messages are [relayed](../../internal/net/transport/detour.go) through another stream node |
| The leader's [links](../../internal/net/transport/link.go) are slow or lossy | It [transfers leadership](../../internal/role/stream/shard/slow.go) to a faster follower |
| The host of a leader under steady load steals 35% of the processor time that it wants | It [hands over](../../internal/role/stream/shard/theft.go) in about a second to a follower that loses 20 points less. One that loses under 15% takes up to three leads. They come back 30 s after the spell, or sooner if that follower's links become the slower |
| A node inherits more busy shards than a follower's node leads | It [hands one over](../../internal/role/stream/shard/spread.go) within a few seconds |
| A follower is behind, and the log is under steady load | It is [sent](../../internal/storage/raftlog/catchup.go) three bytes for each that is written, unless commits need it. Trimming waits for it, for up to 30 s. A new member gets its vote once it has drawn level, or 5 s after it came within a second |
| A link is full | A [feed](../../internal/role/stream/shard/replication.go) is resent only from a reported gap, and a [write](../../internal/cluster/shardclient/write.go) only once it has been overtaken or the answers stop |
| A replica restarts | It cannot tell whether its disk is an old copy. It [stays out of Raft](../../internal/storage/raftlog/recovery.go) until every other voter has reported its term and log |
| A replica's disk is empty or damaged | It rejoins under a new identity, and catches up before it votes |
| A majority is lost for good | An operator runs `force-recover`. Since etcd may be gone too, that finds the running nodes by a [roll call](../../internal/cluster/rollcall.go) through the object store. It gives up a replica only on [proof](../../internal/api/admin/recover_proof.go) that it has stopped, so a majority never needs the store to go on |

### Leaders

Faults can leave one stream node leading most of a collection's shards. Once all its replicas have served
for 30 s with no election, the coordinator evens that out, [one lead at a time](log.md#spreading-the-leaders).
It logs each as "asked a leader to hand over". Replicas are evened out too, one every 30 s, while some stream node has two more than another.

A shard whose leader sends over 8 MB/s does not wait for that. Within a few seconds it moves to a follower's node, if that evens out what the two send.
The leader logs "handing the lead to a node that has less to send".
Keep stream nodes under half busy, and [give each the bandwidth](../performance/capacity-from-earlier-builds.md#128-dimensions) to take over the leads of one that fails.

A leader whose node is far slower to reach the others than a follower's [hands over by itself](slow-nodes.md), and logs
"handing the lead to a faster replica" with both delays. The coordinator gives that node no lead while it is slow.
