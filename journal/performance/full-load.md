# The full load

300 million rows of 128 dimensions, with 25,000 queries, 60,000 inserts and 15,000 deletes a second.
The results are in [docs/performance.md](earlier-results.md#the-full-load), and the raw summaries in
[full-load/](full-load). This entry tells each bottleneck in the order that it appeared. Those before
it are in [scaling.md](scaling.md), [tails.md](../cluster/tails.md), [bulk-load.md](../handoff/bulk-load.md) and
[thousand-nodes.md](../cluster/thousand-nodes.md).

Sections 1 to 8 used one collection, so later runs had more rows, and both of their 30-minute runs missed. From section 9, whose run
passed, there was a new collection on other hosts. The machines were virtual ones (4 GiB a core) on shared hosts. Their network is a TCP tunnel that uses their own
cores, with a round trip of about 2 ms. Each figure is from one run.

## 1. The log bounded the load

It ran at 337,000 rows a second, and took 889 s. Few cuts were ever waiting, so sealing kept up, and the
slowest stream node was 79% busy. A spare gateway, attached for two minutes to make the
measurements below, cost about 15%, since leaders feed every gateway. Compaction then ran for four
minutes more. [A trial](full-load/just-loaded.txt) that ended 19 minutes 50 seconds after the first
insert met every latency limit at the full rate. Its recall was not sampled.

## 2. Routing looked in too few regions

The table had been tuned on 250 regions, and now had 6,800. The tuner made up for it by probing 600
to 700 cells, so nothing was wrong but the cost. [Our first mend overshot](../search/routing-table.md#thousands-of-regions).
With the second, and more room for the gateways' heaps, a query took 2.05 ms of processor time where it had taken 2.57.

## 3. Clocks

Strong searches had a median of 36 ms and inserts of 21, though a barrier should cost about what an insert
does. Session searches took 19, and bounded ones 8. The stream nodes' clocks proved to be 47 ms apart. A barrier's
T comes from the fastest clock, so the other shards had to be asked to tick up to it: a second round, nearly
every time. One machine could never have shown this.

| Option | Verdict |
|---|---|
| Demand good clocks | No promise needs them, and we did not want speed to |
| Stamp by the fastest clock among a shard's replicas, which a leader already samples | Misses the nodes that are not in that shard. Not built |
| A snapshot with a timestamp for each shard | A session token would no longer be one number. Not built |
| Gateways pass the fastest leader's clock on with their writes | Kept. It adds no message, and an idle collection makes no entry for it |

The medians became 20 ms strong and 8 session.

## 4. The first 30 minutes missed

On 179 cores it kept every promise, with a recall of 0.958, but [strong searches had a p99 of 88 ms and deletes
of 192](full-load/first-30-minutes.txt). Bounded searches had 20, so the trouble lay with the logs. We found three
causes while it ran, and tried the mend for the first on the stream nodes as the faults restarted them.

**Seals lost packets.** Feeds stopped for 0.2 to 1.4 s, a couple of times a minute. Our first remedy was a shorter
retransmission timeout on the stream nodes' route, for a minute. It could not have helped, since what we saw
retransmitted was TCP inside the tunnel's TCP. Counting recoveries ten times a second showed them at the beat of
the seals, and only on nodes that led a shard: each seal left as 8 MB at once. It now [leaves at 40 MB/s](../../internal/storage/blob/gentle.go).
A node that led two shards had recovered from loss about 25 times a minute. Leading all four, one then did once in 90 s,
and another a few times a minute.

**Leaders piled up.** Every fault moved leads and nothing moved them back, until one node had all four. We tried to
spread them with a drain, which handed all four to another. Four seals then took all its four cores at once, and
the strong p99 stayed between 60 and 130 ms. The coordinator now [evens leads out](../log/log.md). It does not even out replicas.

**Snapshots were large.** A shard remembers each write's retry ID for 30 s, so its Raft snapshot was about 8 MB, and it made
one every three seconds. A trace showed replicas busy for 10 to 28 ms at a time with that and with forgetting IDs. Large
snapshots now come a fifth as often.

With all three mended, quiet intervals went from a strong p99 of 55 to 70 ms to one of 35 to 55.

## 5. A gateway that opens its port too soon

A restarted gateway needs 6 s to read the centres of 7,000 regions, and 870 calls timed out on it meanwhile. So we had it
refuse them at once, **which was far worse**. It looked the least busy, drew a quarter of all calls, and failed
39,000 in each of two restarts in the second run. Its port now stays shut until its views are open.

## 6. Deletes wait for the worst gateway

[The second run](full-load/second-30-minutes.txt) met every condition but one: deletes had a p99 of 434 ms. Once or twice a
minute some gateway's traffic stopped for 0.3 to 1 s, and in the last three minutes for up to 2.7, while its processors ran on.
Two gateways always stopped together, and we replaced both, which helped for a few minutes.

A search suffers only at its own gateway. But the [takedown guarantee](../log/takedown-leases.md) made every delete wait for every
gateway, so one pause of half a second in 35 s used up all that a p99 of 150 ms allows. In the intervals that were within
the limits, which were two thirds, the p99 was 68 ms.

Much of what we concluded then was wrong, or is still unproved.

| We thought | It turned out |
|---|---|
| A whole machine's network stops | It was [mostly one path](../cluster/tails.md#one-path-at-a-time), between a gateway and a leader, so a third node can carry its messages. We still do not know why a path stops |
| The wait is the price of the guarantee | A late gateway's lease can be [revoked](../log/takedown-leases.md#revoking-a-lease) in about 0.2 s, and the guarantee stands |
| Killing a query node somehow stalls the logs, as it seemed to in both runs | That was one path too. In the third run the kill stalled nothing |
| Views, fetched whole at 4 MB, cause the pauses | Unproved. They now travel [as differences](../cluster/view-differences.md), and detours are still taken |

## 7. The gateways' processors

Raising the load, the gateways [gave out](full-load/sweep.txt) at about 41,000 queries a second. That was also what
stood between us and 128 cores: they needed about 38 with their tunnels, and room to lose one. A third of their work was routing, most
of it waiting for the centres' signs to come from memory, which has [since been cut](../search/routing-table.md#a-table-that-fits-in-no-cache). Every gateway also mirrors every write, so a ninth would add less than an eighth.

## 8. Six hundred machines did not start in time

We allowed ten minutes for 554 more machines to start, and had the budget for sixteen. They came at about 25 a minute, and were
charged for while they waited. Three minutes in that was plain, but we tried to withdraw the request and keep the cluster, which waited for it to finish. We lost about 255 core-hours for
no figure. Adding fifty first would have shown the rate. Repeating the 30-minute run had already taken the margin.

## 9. The third 30 minutes passed

We [loaded a new collection](full-load/second-load.txt) with c25bf73, at 510,000 rows a second. The log had bounded the first load, and stream nodes now had
six cores where they had had four, so we cannot credit the code. [A trial](full-load/second-just-loaded.txt) that ended 14 minutes 40 seconds after
the first insert met every latency limit. It had no compaction in it, and its recall was not sampled.

[The run](full-load/third-30-minutes.txt) then passed on 177 cores, with that commit on every node and no failed call. Deletes had a p99 of 71 ms, and strong
searches of 60. Apart from the four elections and the killed gateway, [the checker](full-load/third-30-minutes-check.txt) listed one stall, of 0.3 s.

**We cannot say which change did it**, since all these came between the second run and the third:

- [Revoked leases](../log/takedown-leases.md#revoking-a-lease), [detours](../cluster/tails.md#one-path-at-a-time), [the throttle](../cluster/tails.md#bursts),
  [views as differences](../cluster/view-differences.md) and [a cheaper routing table](../search/routing-table.md#a-table-that-fits-in-no-cache).
- Stream nodes of six cores, six gateways instead of eight, and other hosts.
- A younger collection. **Only 364 regions were rewritten, against 4,130**, and the wave of splits began just after the window. In that
  the first run is the fairer comparison: it had the same rows, and rewrote 503.

The new hosts may simply pause less. Beforehand, a probe on eight idle machines saw one gap of 0.12 s and no long pause, but it ran for only three minutes.
The new paths were used, though. By the sixth minute, counting from before the load, leaders had revoked about 100 leases, gateways had taken 2,170
detours, and stream nodes 22.

## 10. Replicas piled up

When a stream node's power was cut for 20 s, its replicas were made again on the others, and never moved back. Three nodes carried all twelve
for the last 14 minutes, and the strong median rose from 19 ms to about 25. That is the likely cause, but we did not prove it. The last third's
strong p99 was 72 ms, where the first's was 49. Leads are evened out and replicas are not, which is still to be mended.

## 11. Regions moved away and back

A query node that was killed cost little. One that was cut off for 10 s, together with a stream node, gave the slowest stretch apart from
elections: 50 s, while its regions moved away and back. In one interval the bounded p99 was 102 ms, against 19 for the whole run. This is not mended either.

## 12. Gateways, or the busiest query node

[Raising the load](earlier-results.md#until-it-breaks), six gateways answered 44,400 queries a second, where eight had answered 41,000 among more rows.
Their processes were again the busiest, at 65% of their cores against the query nodes' 53%. But the busiest query node was as busy as the busiest
gateway, and we kept no profile, so this does not show which gave out.

No rate passed, not even 30,000, and that window was slower than the next at 35,000. It had the most compaction, with 3.6 cores busy on index nodes against about 1.2.
Other machines were starting on the same network, and the checker was still at work beside the load generators, so the sweep says little about the highest rate that could pass.

## 13. Fewer cores, and more machines

[On 128 cores](earlier-results.md#on-96-and-128-cores) the rates were answered, but too slowly. [On 600 machines](six-hundred-machines.md) the bottleneck became the gateways' packets.

## Weak owners

Leaving out nodes that hold only unlikely cells [had not paid](scaling.md) on one-core nodes at 44M rows. At 180M
rows on 34 nodes, 800 queries at each setting gave these, at an effort of 200 and a breadth of 70:

| A visit is worth | Recall | Cells | Nodes visited |
|---|---|---|---|
| Nothing: ask all | 0.953 | 231 | 5.7 |
| 40 cells | 0.945 | 221 | 3.0 |
| 100 cells | 0.936 | 213 | 2.5 |

At 40, about a tenth more cells buy the recall back, for nearly half the visits. We kept it. It did
[break a promise under inner product](../reviews/review.md), until the query's own cell was put first.

## Restarts are bound by the store

Restarting everything took 218 s at 302M rows, just after compaction, and 367 s at 375M with half an hour of deltas to
replay. The store gave 1 to 1.9 GB/s, with its machines 50 to 95% busy. Both copies of a region are read from it, where the second could be borrowed
from the first. Draining 8 query nodes of 34, which does borrow, took 80 s.
