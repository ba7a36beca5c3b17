# A stream node's fault in a busy cluster

## The problem

At [300M rows](../performance/steady-full-load.md), pausing one stream node for 10 s cost 50 to 70 s of failed calls, and two faults could stop the cluster: [bug 347](../bugs/bug-347-a-stream-nodes-fault-overloads-the-others.md).
No test on one machine showed it, because loopback has no limit on bandwidth.

## Reproducing it

We gave each of three stream nodes a network namespace, and capped what it sends at 18 MB/s with `tc tbf`. With seven gateways, three shards, 512 dimensions and 400 queries a second, a lead sends 6 MB/s.
That is the real run at a sixteenth of its size: a node can carry two leads, but not three. The new build's three thresholds in bytes were divided by 16 to match.

The old build collapsed at the first try. After one pause the leads stayed at 2, 1 and 0, since the coordinator waits for 30 s of calm. After the second, two nodes were catching up at once,
the leaders took themselves for slow, and all three leads went round together. Every node's link was then full, though the useful traffic would have filled only one.

## What made more work

| Cause | Change |
|---|---|
| A node kept an inherited lead for at least 35 s. The coordinator also needs every replica to serve, and a follower to be exactly level. It bars a node that loses a lead for ten minutes | Replicas of a busy shard tell each other what their nodes send, and the [leader hands over](../../internal/role/stream/shard/spread.go) if that evens it out |
| All of a slow node's shards handed over at once, to the first follower that would do | They take turns, and choose the node that sends least. After a move that evens out the load, the node waits 2.5 s for its pings to show it |
| With one node out, the other two took each other for faster | While a voter is out, a busy shard is not handed to a node that already leads as much |
| A leader's own feeds made it look slow | The allowance for heavy logging counts every copy, and all the node's shards |
| A follower caught up as fast as the link allowed | It is [paced](../../internal/storage/raftlog/catchup.go) at three times the rate of writes, unless commits need it |
| The leader trimmed past a follower that was catching up, which then needed another snapshot | Trimming waits for it, for up to 30 s |
| Raft repeats a probe of up to 1 MB at each heartbeat, and each barrier may bring one | A large probe is repeated only after 300 ms |
| A feed that stalled for 300 ms was sent again, up to 4 MB, behind the first copy | The leader sends an empty piece, and resends only if that reveals a gap |
| A write was sent again after 0.6, 1.8 and 4.2 s | Not while the leader is still answering earlier ones |
| A detour sends a link's queue twice more, and a full link always seems stalled | Beyond 256 KB, detours may resend a sixteenth of the traffic |

## Options that we did not take

- **Making the coordinator's balancer quicker.** In the real runs the coordinator was on a saturated node, and could not be reached when it was needed. It still evens out quiet shards.
- **Delaying the campaign of a follower that already leads much.** It would save one hand-over of a few milliseconds, and add to every failover in which the other follower is behind.
- **Telling queueing from delay by the least round trip.** On a link that stays full the least rises too.
- **A fixed rate for catching up.** It is too slow for a quiet log with a long backlog, and too fast for a small link.

## Results

Each run lasted 80 s, and twice paused for 10 s the node that led fewest shards but at least one. The builds took turns, on five cores of a busy machine. Latencies are for the whole run, in ms.

| Build | Failed calls | Strong p99 | Bounded p99 | Longest delete | Elections, with the first three | Leads at the end |
|---|---|---|---|---|---|---|
| Old, 26a98db5 | 5,157, 0, 20 | failed, 295, 2,732 | failed, 51, 2,181 | failed, 897, 3,037 | 23, 9, 10 | 0-1-2, 1-1-1, 0-2-1 |
| New | 0, 0, 0 | 199, 280, 230 | 23, 52, 65 | 1,035, 1,208, 884 | 7, 7, 7 | 1-1-1 each time |

So the old build does not always collapse. It depends on where the leads happen to fall. The strong p99 is still over its limit, because two elections of 0.6 s are over 1% of so short a run.
**We did not measure each change by itself.** The only such trial is in the simulator, whose story fails without the rules for busy shards.

We also ran six stream nodes with six shards and nine gateways, through a pause, 5% loss, a cut, a kill and a lost disk. No call failed, but it showed a gap in the pacing.
When the dead node's three replicas were replaced, each new member was sent Raft's whole window before it counted as behind, and writes waited 1.3 s. New members are now paced from the start.
In a second run the link stayed half empty, but other work on the machine spoiled its latencies. The kernel had no `netem`, so delay was tried only in the simulator.

The first rule for a missing voter counted any follower that lagged. On reading it again we saw that a lossy leader has such followers, and might then never hand over. It now counts only one that has been out of touch.

## Stateless gateways

In the third real run the read replicas ran out of processor time, and far more than the excess failed. A search gave up its slot before its `Finish`, so saturated replicas pushed back on nobody.
The excess was refused last, after routing and the query nodes, and each refusal was then offered to every other replica.

A gateway now [bounds the searches](../../internal/cluster/admission/remote.go) that have yet to be finished, and trying another replica after a refusal spends the budget for hedges.
Every stream node without a query role also runs a replica, up to six. That run's fourth stream node had been idle. The price is one more feed from each leader for each.

To try this, we made a `Finish` cost about 2 ms, gave each of three stream nodes one core, offered 1,000 queries a second, and paused one. **That did not reproduce the collapse**, probably because the queues' limits were not scaled down with the rate.
In one run each, the worst 4 s answered 720 queries a second without the first two changes, and 793 with them. So their gain at full size is unmeasured.

## The slow-leader scenarios that had failed

The first draft of this repair had failed `slow-leader`, `slow-leader-in-part`, `slow-leader-stays-out` and `slow-machine`, with seed 11548315654877536277. They shared their cores with a storm under the race detector, and syncs took up to 1 s.
Those scenarios hold writes to 150 ms, which no build could meet on such a disk. Their histories were not kept.
With the same seed and the whole repair, on four quiet cores and with folders in memory, each passed its one run. The worst p99 was 63 ms for queries and 82 for writes.
As a control, 26a98db5, which has none of the repair, ran `slow-leader-in-part` with that seed on two cores beside 40 busy loops. It missed every limit in all four faults. So starved cores are enough to explain the failures.

`failover-after-bulk-delete` failed once, with seed 347, beside a second cluster on five cores at a load average of 300. A bounded search took 1.06 s, where 1 s is allowed.
It began 3.8 s after the election had ended, and the log of slow queries shows no wait for a snapshot: 462 ms went on twelve rounds to the query nodes, and 557 in the read replica. No lead had been moved for its load.
The same binary and seed passed with the cores to themselves.

## What it costs

- A node that sends over 48 MB/s for its leads keeps them if its links are up to about 30 ms slower than the others'. Before, that was so only in a bulk load. Loss is judged as before.
- A slow node with two busy leads may give up the second 2.5 s after the first.
- After a fault there is one more hand-over, as the lead goes back.
- A follower of a busy shard takes half as long as its absence to catch up, or as the part of the log that is still kept. Until then the shard has no replica to spare.
