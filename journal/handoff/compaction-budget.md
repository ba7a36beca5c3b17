# A budget for compaction, and seals that never wait

## The problem

In [the run on 128 cores](../performance/fewer-cores.md), late seals and compaction fed each other. Four queued seals passed for a bulk load, overdue regions raised the number of jobs, and seals stopped whenever the
regions being compacted had gained 320 MB. One machine shows it too: after a pause of the index nodes, the old build rewrote 4 to 5.7 rows for each inserted while it was still refusing searches.

## The design

First the planner was split, with no change of behaviour: 139 simulated worlds made the same calls before and after (b2250f4). Four rules then replaced the pace by urgency, the seals' wait, and a bulk load's later splits.
[The manual](../../docs/operate/compaction.md) has their figures.

1. A batch of seals always begins once the one before is in a draft. Seal jobs already had their own pool on each index node.
2. A searched collection rewrites three to four bytes for each written. The rate of writes comes from the logs' timestamps. Tokens earned at each seal would all arrive together after a pause, which is the burst to avoid.
3. No compaction starts or commits while a seal is late, at most 32 are in flight, and a seal carries about its own weight of remnants.
4. Debt, or a backlog that does not shrink, slows inserts. The limit travels with the planner's polls and expires by itself. Gateways hold whole calls, since a queue at each leader would apply half of a call that spans shards.

We departed from the plan in four ways.

- **A stopped seal slows nothing.** The plan slowed inserts at any backlog of 5 s. The logs exist to ride out such an outage, and slowing would only bring the failures forward.
- **Bulk-load mode stays,** for reading files from their writers and putting off moves, but a searched collection is never in it. Searches are now counted for each node: the old sum over regions lost a region's count whenever it was compacted.
- **Early compaction stays,** within the budget. A budget caps a surge of splits, but only early work keeps regions written together from all coming due together.
- **Seals keep their priority,** below searches. Raising it gave no gain beyond the noise.

## Measurements

    scripts/compaction-trial.py FOLDER TIDEWATER --rows 3000000 --rate 4400 --after 30

Each cluster had six cores of a 32-core AMD EPYC machine, and its generator two, with the store in memory. Four ran at once, in two sets that took turns three times. The old build, 5017501, was in both sets, and the new one is 75a8cc6.
Each variant changes one rule of the new build. The host was busy during the runs marked with an asterisk. No answer was wrong, and recall was 0.951 to 0.979.

After the index nodes had been paused for 30 s:

| Build | Seconds until the backlog was under 5 s | Queries that failed, in thousands | Seconds until the strong p99 was under 80 ms | Rows rewritten for each inserted, in the next 30 s |
|---|---|---|---|---|
| Old | 15.2\*, 9.6, 8.6, 8.1, 10.1, 9.6 | 16.8\*, 13.4, 6.6, 7.5, 7.3, 9.3 | 25\*, 25, 15, 15, 15, 15 | 4.4\*, 5.7, 4.5, 4.6, 4.0, 4.3 |
| **New** | 5.6, 5.1, 7.1 | 6.6, 5.8, 7.5 | 10, 15, 10 | 3.7, 3.9, 3.7 |
| No overlapping batches (rule 1) | 4.0, 5.1, 4.0 | 3.7, 8.2, 3.0 | 15, 10, 10 | 3.9, 3.1, 3.1 |
| Seals at the searches' priority (rule 1) | 4.5, 4.6, 4.5 | 6.4, 3.8, 2.8 | 10, 15, 15 | 3.8, 3.8, 2.9 |
| No budget (rule 2) | 16.2\*, 6.1, 6.6 | 29.9\*, 8.6, 3.7 | over 30\*, 15, 10 | 4.2\*, 4.8, 4.3 |
| No yielding to late seals (rule 3) | 9.6\*, 5.0, 5.6 | 11.7\*, 4.2, 5.2 | 20\*, 10, 10 | 3.6\*, 3.8, 2.9 |
| No slowing of inserts (rule 4) | 7.6\*, 4.6, 6.6 | 20.8\*, 3.7, 5.3 | over 30\*, 10, 10 | 3.6\*, 3.6, 3.9 |

Before the pause every build rewrote 1.3 to 1.5 rows for each inserted, so these collections were young and the budget did not bind then. The load before it:

| Build | Regions at the last acknowledgement | Regions at rest | Seconds until then | Rewrites for each row |
|---|---|---|---|---|
| Old | 37\*, 36, 28, 31, 35, 37 | 69 to 74 | 90\*, 63, 65, 59, 63, 61 | 2.6 to 3.0 |
| **New** | 32, 30, 27 | 71 to 74 | 63, 57, 58 | 2.7 to 3.0 |
| No overlapping batches | 35, 31, 35 | 70 to 71 | 62, 63, 65 | 2.9 to 3.0 |
| No slowing of inserts | 25\*, 11, 27 | 69 to 73 | 85\*, 67, 52 | 2.5 to 3.1 |

## What each rule gained

- **Together** they clear the backlog in about 6 s instead of 9.6.
- **The budget** holds rewriting under 4, where it is otherwise 4.2 to 4.8. Without it one run's p99 passed 80 ms again 25 s after the pause.
- **Slowing inserts** does for a load what the seals' wait did. Without either, splitting fell as far behind as 11 regions of 69. But it is no better than the old build at this size, where the limit of 320 MiB is a fifth of the collection.
- **Overlapping batches** may shorten a load by a tenth, and does nothing for recovery, where it may cost a second.
- **Yielding to late seals** showed no gain by itself. These clusters had about 70 regions, and it is aimed at a hundred jobs at once. It should go if a large run shows none either. On a slow store it did harm, and it now [depends on busy processors](trips-to-the-store.md).

We expected compaction to explain most of the failures after a pause. It does not: every build refuses some searches for about 10 s, and about half of the runs refused some inserts too.
The likely cause is the catch-up itself, in which query nodes apply 30 s of deltas and gateways route the backlog again for each view. That was not profiled.
Nothing here ran above 3M rows, so bulk-load mode and the limit on a backlog have run only in tests. By [earlier arithmetic](bulk-load.md#how-often-to-rewrite), splitting on time costs a very large load a third more rewriting.

## What an independent review found

These were fixed after the measurements.

- The budget follows the inserts, so slowing them starved the compaction that would lift the limit. The budget now ends at half the debt limit.
- Erasure was charged to the ordinary budget as well as its own, without bound, so splits and repairs could stop for good. It no longer is, and repairs need no budget.
- A new planner had seen no writes, so any excess took inserts straight to the minimum.
- A leader forgave all but 2 s of a burst, to keep waits short. Sixteen callers of 5 MB could then pass twenty times the limit. It now forgives nothing.

The first fix undid the set-up of the test of erasure at the debt limit, which had relied on that starvation. In its replacement the debt never ends, and it fails without erasure's own budget.
That budget now goes to the oldest bases, whose deadline is nearest, and not to the highest scores. That is a precaution: the test passes with either order.

## What is still open

**Splitting keeps up no better than before, and in a small load it may be worse.** Single runs of 2M rows on three cores had 16 regions at the last acknowledgement with the old planner, 13 with the new, and 9 after the review's fixes, of 44 to 49 at rest.
The least limit on excess, 320 MiB, is 600,000 such rows, and the logs hold 500,000 more. A lower limit has not been tried.
The same runs cleared the backlog in 5.6, 4.0 and 3.5 s, and failed 648, 369 and 309 queries.

## As built at cluster version 38

[The design page](../../docs/design/handoff-and-compaction.md) has the outline. These are its details and special cases.

### The budget

Compaction yields to late seals only while a quarter of the index or query nodes report [busy processors](../../internal/role/coordinator/planner/processors.go), or the store is starved.
While a collection is being searched, routine compaction has a [budget](../../internal/role/coordinator/planner/budget.go) of three to four bytes for each byte written, and a small allowance when nothing is written.
The rewriting that is due but not done is the [debt](../../internal/role/coordinator/planner/debt.go). At half the limit on that, the budget is lifted. Past the limit, the planner [slows inserts](../../internal/role/coordinator/planner/throttle.go).
A seal never waits for compaction, since the logs would fill and every search would have more growing rows to scan. [The operator's page](../../docs/operate/compaction.md) says what to watch.

A region that cannot be compacted stops taking rows once it is [oversized](../../internal/role/coordinator/planner/overgrown.go), and searches then scan it whole.

### How fast it runs

| Situation | Limit |
|---|---|
| The collection is being searched | 3 bytes rewritten for each written, rising to 4 with debt, and at least 512 KiB a second for each query node core. Unused budget lapses after a second |
| Nobody is searching, or the debt has passed half its limit | As fast as the index nodes allow |
| A seal has taken over 3 s, and a second more for each 10 MB, and a quarter of the index or query nodes have 80% of their processors busy | None starts, except in a bulk load, past half the debt limit, or once seals have run late for 30 s |
| Deleted rows are due for erasure | A separate budget, which rewrites the whole collection in a quarter of the erasure limit whatever the debt |
| A file is damaged, owners disagree, or the metric has changed | No budget |

Under steady writes, regions are rewritten early at about the long-run rate, so that those of one load do not come due together. In [a model](waves-of-compaction.md) of a growing collection, that is 2.3 rows for each inserted.

At most 32 compactions of a searched collection are between their start and their commit. A manual `compact()` keeps to the budget.

### When inserts are slowed

A seal never waits for a compaction. Inserts are slowed instead, and deletes never are, when one of these holds:

- Regions have together gained a twentieth of the collection, and at least 320 MiB, since they came due.
- One region has gained 256 MiB since it came due.
- The regions being compacted have gained 320 MiB meanwhile.
- The collection is being searched, and seals are running but have not reduced a backlog of over 160 MiB in 5 s. They count as running while a view is published, or a slow upload ends, every 10 s, or every 30 s if the store is starved.

The limit is never below 2 MiB a second for a collection. An insert waits for up to 3 s, and is then refused whole as overloaded.
Inserts of up to 64 KiB on each shard use the limit first, so they wait only if they exceed it by themselves. Larger ones get what is left.
If the limit lasts, load more slowly or add index nodes.

A shard whose unsealed writes pass three quarters of its limit also slows inserts, more as the room shrinks and as seals take longer. Those of up to 64 KiB go first. At the limit it refuses inserts.
