# Followers on hosts that steal time

## The problem

The second window at the full load had six stream machines of eight cores, six shards and ten read replicas. In its first 16 minutes there were five spells in which the **median** of strong reads rose from about 26 ms to between 38 and 78, and that of inserts with it. Bounded reads hardly noticed.

**We guessed that a leader's link was full, and that was wrong.** A lead sends about 65 MB/s, and [the rule for stolen leaders](stolen-leaders.md) lets a node take three. That had filled the link of a four-core machine in the first window.

## The evidence

We set each shard's leader and voters, from the nodes' logs, beside each machine's stolen share, second by second. That is the share of the time that it wanted and did not get.
This is one run. One machine, F, was later destroyed by a fault and its records were lost, so we count it as never stolen.

**In every spell, some shard had no follower on a healthy host.** A commit needs one follower, and a strong read needs a commit from every shard.
The gateways' slow logs agree. Of the slow calls on four gateways that mostly waited for a log, nearly all named those shards.

| Spell | Shards | Calls that named them | Their leaders' hosts stole | Their followers' hosts | The busiest machine sent, MB/s | Strong median and p99 in the worst 10 s, ms |
|---|---|--:|--:|---|--:|---|
| 11 s, with F paused | 1, 2, 4 | 98% | 12 to 25% | 61 or 65%, and F | 193 | 48, 112 |
| 12 s, with no fault on a stream node | 3 | 99% | 30% | 78%, 74% | 144 | 53, 137 |
| 17 s, after F's power was cut | 4 | 90% | 51% | 75%, and F | 200 | 78, 366 |
| 17 s | 2 | 83% | It was F | 67%, 72% | 148 | 38, 101 |
| 17 s | 3, 5 | 100% | 25%, 4% | 73%, 63% | 147 | 45, 124 |

In three of the five, no machine had a third lead. And in the ten seconds when a machine sent most, 223 MB/s with three leads, the strong median was 28 ms.

The clients reported 98 intervals of ten seconds. For each second we took the shard whose *better* follower lost most, and averaged that loss over the interval. The cells are medians over the intervals, in ms.

| The better follower lost | Intervals | Insert median | Strong median | Strong p99 | Bounded median | Bounded p99 |
|---|--:|--:|--:|--:|--:|--:|
| Under 20% | 28 | 24 | 26 | 68 | 22 | 62 |
| 20 to 35% | 36 | 25 | 28 | 74 | 21 | 62 |
| 35 to 50% | 21 | 26 | 28 | 80 | 22 | 61 |
| 50 to 65% | 8 | 34 | 35 | 99 | 23 | 63 |
| More | 5 | 49 | 53 | 137 | 22 | 72 |

The same intervals show nothing when sorted by bytes, once those of the last two rows are left out.

| The busiest machine sent, MB/s | Intervals | Insert median | Strong median | Strong p99 |
|---|--:|--:|--:|--:|
| Under 140 | 30 | 26 | 28 | 74 |
| 140 to 160 | 37 | 25 | 27 | 71 |
| 160 to 180 | 12 | 26 | 28 | 85 |
| More, up to 223 | 6 | 24 | 26 | 70 |

The inserts' median correlates at 0.74 with the better follower's loss, at 0.43 with the worst leader's, and at 0.28 with the busiest machine's bytes.
The rule for leaders did its job: some leader's host stole half or more in 5% of the seconds. Some shard's better follower lost that much in 16%.

**We also suspected the record of last writes.** A new leader downloads over a gigabyte of it, at 32 MB/s, and leads moved often. But the inserts' median correlates at 0.04 with the most that any machine received.
Where the better follower lost under half, it was 26 ms in the intervals when none received 35 MB/s, and 24 when one received over 70.

### What a stolen follower is like

These are medians over the seconds in which a machine led no busy shard.

| Stolen share | Cores that it got | Cores stolen | Its longest stall in a second, ms |
|---|--:|--:|--:|
| Under 15% | 2.1 | 0.1 | 1 |
| 35 to 50% | 2.3 | 1.8 | 4 |
| 50 to 65% | 2.2 | 2.9 | 8 |
| 65 to 75% | 1.8 | 4.1 | 15 |
| More | 1.3 | 4.9 | 24 |

A sync took 1.0 to 1.5 ms on a quiet host, and 7 to 11 in the three minutes when one machine lost about 70%. An entry waits for the sync in progress and then for its own, so the disk is about half of what such a follower adds.
Three quarters of a follower's processor time is in the kernel. It makes about 2,000 syncs a second, and its disks count 99 MB/s written for 19 received. That falls to 43 on the worst hosts, which sync less often, and only leaders merge the record of last writes. So we put it down to the syncs.

## Options

We replayed the 967 recorded seconds against each layout, with the machines in 60 random orders and every lead on its shard's best host. Cells give the share of the time in which some shard had no majority on hosts that stole less than the threshold.
The second figure gives F another machine's record, shifted in time. The replay counts F as lost during its two faults, and replaces no replica.

| Layout | 50% | 65% |
|---|---|---|
| Three replicas, spread as in the run | 16%, 22% | 6.1%, 8.0% |
| Three replicas, on two fixed triples | 9.3%, 13% | 2.9%, 3.9% |
| **Five replicas, spread over the six machines** | **3.7%, 5.5%** | **0.4%, 0.7%** |
| Five replicas, all on the same five | 2.0%, 2.9% | 0.2%, 0.4% |

**Our second wrong guess was that the shards sat on two triples, and should be spread.** They were spread: 14 of the 15 pairs of machines shared a shard, so nearly any two bad hosts held up every strong read. Two triples have only 6 such pairs.

| Option | Verdict |
|---|---|
| Followers or read replicas pass the feed on; the log's traffic goes ahead of feeds; placement counts bytes | The links were not what bound. They would cure none of the five spells |
| Two fixed triples | It halves the spells for nothing, but a lost machine's leads then have only two places to go, and no lead can leave a triple whose hosts all steal |
| Move a replica when a spell begins | A replacement took about 4 s in this run, after the delay in noticing. The spells over 65% lasted 19, 12, 7, 7, 6 and 4 s, or less |
| Cheaper syncs | At best half of the added time, and [the ways that remain](../performance/cheaper-writes.md#writing-the-log) gained little when we measured them |
| A strong read that waits for no follower | It would rest on a leader's lease, and so on a clock. Writes would gain nothing |
| **Five replicas** | A shard then needs three bad hosts to slow it. A lead sends 14 copies in place of 12, and followers do twice the work in all |

By the replay, five replicas gain most. They would not have cured the worst spell, in which four of the six machines were down or losing over 40%, but a commit would have waited for a host that stole 51% and not 75%.
**They have not been tried at the full load,** and would not have fitted this run's log disks of 8 GB, which had as little as 2.2 GB free with three.

## Five replicas on the rig: worse, so far

We built them, in "planner: give a busy shard five replicas while its hosts steal time". A busy shard gains two members once one of its hosts has stolen half for 3 s, if their disks have room. **That is not in the product, because it lost on the rig.**

In the simulator, whose links have no limit, it did what the replay said. Over three seeds, two stolen followers took the strong median from 7 ms to 18 or 19 with three replicas, and left it at 7 with five. Failovers took under 65 ms.

The rig's scenario is in "rig: rob a node as a busy host does". It has six shards on six stream nodes, nine gateways, and links of 200 MB/s. The builds took turns on a 32-core machine, with fresh seeds. Cells give the strong median and p99 of each run, in ms, and a failed call ranks as 5 s.

| | No fault | Two nodes robbed | One robbed, one dead |
|---|---|---|---|
| Three replicas, two cores a node | 4/29, 3/37, 4/36 | 34/1,169, 19/193, 25/386 | 206/2,927, 20/49, 23/73 |
| Five | 13/201, 8/111, 6/18 | 18/164, 32/776, 1,310/2,346 | 12/263, 12/175, 12/157 |
| Three replicas, four cores a node | 4/73, 4/34, 4/54 | 22/195, 30/93, 19/185 | 20/39, 23/74, 21/44 |
| Five, with a better choice of heir | 574/5,000, 5/93, 4/71 | 2,114/5,000, 100/5,000, 10/128 | 579/2,273, 5,000/5,000, 5/84 |

The first run of each of the first two rows waited about 150 core-seconds for its host, and no other over 23. No run gave a wrong answer or lost a write. Five replicas took the stream nodes from about 7.8 busy cores to about 10, where they held.

After the first two rows we guessed that every fleeing lead chose the same heir, and changed that in "shard: a lead that leaves a stolen host goes to the node with fewest leads". **Two runs of three then collapsed,** one with no fault at all, and the third gained what we had hoped for in its medians.
The two had 36 and 22 hand-overs to "a faster replica", against at most 4 in the other runs on four cores. In one, reads failed for 13 s, which we have not explained.

We did not find the cause. Our guess is the links. With five replicas, three leads send 210 MB/s there in place of 178, so the first guess of this entry may be right for five. A leader with a full link then looks slow, and has four followers to pass the trouble to.
The real machines sent 223 MB/s without harm, but three leads with five replicas and ten read replicas would need about 230.

So the next steps are to find that cause, to limit a node's leads by their bytes, and to send fewer copies of the feed. Two fixed triples halve the spells in the replay and cost no bytes, so they are worth trying first.
