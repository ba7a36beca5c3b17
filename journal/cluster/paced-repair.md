# Pacing repair by the latency of searches

**While a lost node's regions were copied, the rig's bounded p99 was 40 to 148 ms, and is now 25 to 27. The copying takes four times as long.**

## The problem

In [a large run](../performance/full-load-with-headroom.md), the bounded p99 was over 80 ms for three minutes after a query node was killed. Every node lent and borrowed several regions at once, as fast as its link allowed.
[An earlier pacer](../performance/rig.md#pacing-repair-by-latency-built-not-shown-to-help) was reverted, because the rig's query nodes were idle and nothing failed. It began at 64 MB/s, had no useful ceiling, and counted only waits of over 20 ms.

The rig shows the fault with regions of the full size, and four query nodes that are each pinned to one core and a third busy:

    rig --streams 3 --shards 2 --gateways 3 --query 4 --index 2 --cores 1 --scale 1 --rows 2000000 --rate 2500 --inserts 2000 \
        0=store:30,130,50 0=cap:140 30=kill:query-4 31=phase:lost 60=start 60=phase:back 95=end

`sh` events pin the nodes with `taskset`, and empty the killed one's folder.

## The design

| Choice | Why |
|---|---|
| Each end limits its own bytes, and halves the rate while over 1% of its searches take it 10 ms | No message is needed, and the slower end sets the pace |
| It starts at the least rate, 4 MB/s a core | The first seconds after a loss are the worst |
| It never passes 12 MB/s a core | A queue on the link does not show in the time spent on the node. We thought of reading the sockets' round-trip times, and had no way to try that on real links |
| Reads of the store are paced, and not the work on their bytes | A reader fetches 16 MB ahead |
| Loads of each pace have their own batches and slots | A slow move must not hold up a compaction's output, or a region that has no copy |
| Copying starts a second later for each 256 MB lost, and at most 15 s | A node that restarts has its images. Waiting a whole minute would have had one empty node take everything back, at one node's pace |

## Measurements

Old and new took turns three times, on fresh seeds, on nine cores of a 32-core AMD virtual machine, beside three other rigs. The parts of the change were not timed separately.

| | Before | After |
|---|---|---|
| Bounded p99 in the 29 s after the loss, ms | 148, 42, 40 | 25, 26, 27 |
| The reads' worst p99 over 4 s, from 2 s after the loss | 253, 60, 73 | 33, 31, 38 |
| Bounded p99 after the node returns empty | 14, 20, 21 | 13, 18, 12 |
| Seconds with some region on one node | 5, 6, 5 | 25, 22, 36 |

The 4 s that held the kill itself had 37, 24 and 34 ms before, and 121, 27 and 40 after. One earlier pair, with 3M rows on a busy machine, had 83 ms before and 36 after, and 7 and 45 s with one copy.

A drain under searches is paced too, and takes minutes at the full size.

At the full load, on 32 query nodes, a window of ten minutes with seven faults had a bounded p99 of 70 ms and no failed call. Much else had changed too.
After its kill of a query node, 251 regions had one copy at the first sample, 39 two minutes later, and 19 when the window ended.

## Pacing can prolong an overload

A trial at the full load, without any pacing, then refused 45% of searches for 40 s after a kill. One neighbour had taken much of the dead node's share and had no idle time, and the refusals ended as its regions gained second copies.
It was lending only 40 MB/s. **Our pacer would have cut that to 16, after a wait of 15 s,** and so made that outage several times as long. We had assumed that slow searches during a repair are the repair's fault.

So a lender of whose searches most are slow now lends its lone regions at 24 MB/s a core, and tells the borrower to keep up. The planner does not wait if the survivor is busy, and takes the hottest regions first.
Unit tests cover those rules. No run has shown how much they shorten an overload, and only placement can prevent one.

## Compaction's outputs

In the old build, the load of a single output took the reads' p99 over 3 s from 10 ms to 40. We tried a fixed pace of 24 MB/s a core against twice the rate of copying, at 6,000 inserts a second on those four nodes.
The bounded p99 was 37, 23 and 22 ms with the first, and 21, 23 and 25 with the second. **That shows no gain.** The second is kept, since it is the same mechanism and goes at the fixed pace once loads queue.

A wave is still felt. In the earlier pair, the p99 of 12 s just after the load was 55 ms before these changes and 136 after, with 0.9 and 1.4 compactions a second.
Those had probably begun before the planner noticed the searches, and so without a budget.
