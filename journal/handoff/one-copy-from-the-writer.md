# One copy from the writer

**With index links of 140 MB/s, the rig's frontier was 12 to 22 s old, and is now 2.1 to 2.9 s.** [At the full load](#at-the-full-load) it was about 2.5 s. No run of 15 minutes was made on the rig.

## The problem

After [seals went from node to node](trips-to-the-store.md), the rig's frontier began at 3 s and was 6 to 9 s old within two minutes. There were two causes, and the first hid the second.

1. **The rig's store.** It scaled a request's speed to 5 MB/s, but not the size at which an upload goes in parts. Its log showed each delta's one request taking as long as the time between views: 1.0 to 1.3 s for 5 to 6 MB.
   Remnants raise a delta from 3.2 MB a second to about 4.5, so the age rose once compaction began. The store now times a large request as the parts that it stands for.
2. **The seal node's link.** A delta left three times, for the store and two query nodes. With remnants that is about 130 MB/s. A late seal makes the next one larger, so near the link's speed the age runs away.
   At the full load that node sent 117 MB/s with no compaction running.

## The options

If a view costs a fixed time c and its bytes take a share u of the link, views come every c / (1 − u). The figures in this table are that arithmetic, for 45 MB/s of deltas on a link of 130 MB/s. Only the last row was built.

| Design | Copies from the writer | Age, s | Verdict |
|---|--:|--:|---|
| Deal the seals round the index nodes | 3 | About 8 | One draft loads at a time, so its two copies still cross one link in turn |
| That, and query nodes fetch the next delta early | 3 | 3.5 | A new message, and the slowest of the three that are stable |
| One owner passes its sections to the other | 2 | 2.5 | A stopped query node would delay both copies. It is the next step if a store's reads prove slow |
| **The query nodes read the sections from the store** | 1 | 2.9 | Chosen |

An earlier trial read from the store only if the upload happened to have ended, and gained nothing. With three copies on the link it seldom had. Now the planner holds the draft back until it has.
The offer still lets the next job begin. The directory and the keys still come from the writer, and a node asks for all its sections at once, so the store adds one trip.
Below 20 MB/s of writes nothing changes. Compaction's outputs are now always read from the store, since nobody waits for them.

## Measurements

    rig --gateways 3 0=store:30,130,50 0=cap:200 0=cap:140,index 4=phase:a 44=phase:b 84=phase:c 124=end

Old and new took turns three times, on fresh seeds, on eight cores of a 32-core AMD virtual machine, beside three other rigs. Both had the corrected store. The machine waited for its host for 1 to 7 core-seconds a run.
The change to outputs was not timed apart from the change to deltas.

| | Before | After |
|---|---|---|
| Median age in the first 40 s | 6.0, 7.3, 7.5 | 2.4, 2.2, 2.3 |
| In the second | 11.6, 14.1, 21.4 | 2.1, 2.2, 2.3 |
| In the last | 18.8, 16.9, 22.1 | 2.5, 2.5, 2.9 |
| Greatest age | 27.5, 22.6, 32.7 | 4.2, 5.0, 4.9 |
| Debt at the end, thousand rows | 302, 430, 425 | 8, 13, 36 |
| Compactions a second, in the last 40 s | 1.15, 0.88, 1.23 | 2.60, 2.80, 3.08 |
| Inserts refused | 559, 0, 3,024 | None |
| **Strong p99 in the first 40 s, ms** | 42, 47, 25 | **75, 58, 62** |
| In the last | 33, 38, 36 | 25, 19, 25 |

The strong p99 was worse at first. There are two to five times as many seals, and [seals set that tail](../cluster/stopped-nodes-on-the-rig.md), but we did not confirm that as the cause.
The store also serves about twice as many reads.

### At the full load

In one window of ten minutes, with over 317M rows and seven faults, compaction rewrote 1.3 rows for each inserted. The seal node sent 70 MB/s, and the other three 27 to 37.
Sampled once a minute, the frontier was 1.6 to 3.6 s old, and 5.8 and 6.2 s in two samples among the faults. The debt was zero until a query node was killed, and then at most 145,000 rows.
The old build had been 1.2 to 3.7 s old on those machines, but was never tried there under steady compaction.

## What the coordinator sends

The rig has 150 regions, so it cannot show this. At 7,000, each view cost the coordinator 24 Prepares of 278 KB and a seal job of about 2 MB, in bursts, on a link that a shard's leader shares.

- A Prepare is now its difference from the last, which is under 2 KB. It names its base by a random ID. We first meant to use the stamp, but a draft and its view share one and differ in their deltas.
- A seal job names the view before the newest, which its worker has had time to read.
- The planner looked for due regions at every step, which was 6% of that machine's profile. It now looks once a view and four times a second.

These are counts of bytes. Their effect on latency was not measured.

## A starved store

[Bug 1640](../bugs/bug-1640-starved-store-does-not-slow-inserts.md) has the causes. The same runs had a rig of three shards whose store took only 1.2 times the inserted bytes, until inserts had been slowed for 6 s or 40 s had passed.

| | Before | After |
|---|---|---|
| Seconds until inserts were slowed | Over 40, in all three | Over 40, 15, 14 |
| Greatest age, s | 52, 62, 55 | 52, 29, 23 |

Our first cure only counted slow uploads as progress, and changed nothing: the backlog that it was compared with had stopped growing, since no interval begins while four are being written.
We then stretched the hedges after any slow winner. One slow node could have put off its own hedges in that way, so it now takes a file that is slow on two nodes.

In the first of those runs the cure failed. In an earlier record, uploads had queued for over 10 s behind a checkpoint, so that they timed out and the seals seemed to have stopped.
On a starved store, timeouts now stretch with the hedges, and seals count as stopped only after 30 s.
That was still not enough when the queue grew so quickly that no upload ended after the first few. So after two slow uploads, the wait for the next now counts as time behind.
These runs had one gateway, went three at a time, and did not take turns.

| Build | Cores | Seconds until inserts were slowed | Greatest age, s |
|---|---|---|---|
| With longer timeouts | Shared | 15, 17, 15 | 26, 36, 27 |
| The same | Nine for all three | 45, 43, 14 | 55, 49, 26 |
| Counting the wait | Nine for all three | 19, 15, 15 | 39, 26, 23 |

Four more runs of the last build say nothing. Their cores were so overloaded that three searches in four failed, and only one slowed inserts within 40 s.

The rig overstates these times. Its limit on the backlog is 13 s of writes where the full load's is 5, and the least rate of inserts is not scaled, so it is still more than the starved store takes.
