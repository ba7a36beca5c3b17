# Planning for 86,000 regions

## The problem

One goroutine plans a collection, and it takes a step whenever a node answers. Several parts of a step passed over every region or every delta. [A thousand nodes](thousand-nodes.md) had been tested with 8,000 regions, one delta and no compactions,
and that test counts calls and not time, so it could not show what a step costs.

[BenchmarkLargeCluster](../../internal/role/coordinator/planner/large_test.go) runs the production planner with 86,000 regions on 600 query nodes, under 60,000 inserts a second of 768 dimensions. The nodes are stand-ins that answer on a fake clock, and the planner is stepped at most every 10 ms.
It counts the real time spent in the planner. It starts with 100,000 deltas, which is our assumption for 12 hours at that rate. In each second there were 2.1 views and 4.8 compactions.

**One second of planning took 4.8 seconds**, so handoff would have fallen behind for as long as the writes lasted.

## What we changed

| Work | It was done | Now |
|---|---|---|
| Ask whether each region has a loaded copy | At each step while a view was prepared | Only for the shares of nodes that lack something |
| Add up the heat of all regions | Several times in some steps | A total is adjusted when a reading or an owner changes |
| Build the layout of all regions | For each finished compaction | Once in five seconds, if there are over 100 nodes |
| Look for deltas to merge | At each step | Not again until its inputs change |
| Look for regions to move, or with lost owners | Among all, at each step | Among those that are to move, or if some owner is down or has restarted |
| Build sets of all files, to check a view and to make a patch | Several times for each view | The ordered lists are walked side by side |
| Look up each region by its file | For each answer, and each search for due regions | The last list is walked beside the new one |

We did not time these one by one. We considered keeping views in trees that share their unchanged parts. But a seal adds rows to a quarter of the regions, so most of any tree would change with every view.

## The result

Both builds ran side by side on one virtual machine of eight cores.

| | Before | After |
|---|---|---|
| Planning, for each second | 4,792 ms | 619 ms |
| A step: mean, longest | 78, 498 ms | 10, 232 ms |
| Check and encode a view, on another goroutine | 322 ms | 152 ms |
| A meta node divides a view into shares | 151 ms | 39 ms |
| A query node applies its share | 13 ms | 6 ms |
| A new coordinator's work, from reading a view to publishing one | 2,180 ms | 621 ms |
| A gateway applies a view's difference (not changed) | 6.6 ms | 8.6 ms |
| Abridge a job (not changed) | 2.7 ms | 5.3 ms |
| Review the whole layout, on another goroutine (not changed) | 1.6 s | 2.3 s |

The last three rows show the noise: the new build's run was the shorter, and all of it shared the machine with the old one's. On the shared machine planning took 365 and 376 ms after the change, and 6,274 ms before it, under a heavier load.
The benchmark leaves out the JSON of the 1,300 Prepare calls a second, which other goroutines encode, and the time that the store takes.

Our first runs gave 3,724 ms before and 1,107 after, and most of what was left was the sorting of due regions. That was the benchmark's fault. Its first view had a stamp of zero, so every region looked disputed.

## What is left

No size changed. These all still grow with the collection:

- **Each view is stored whole**, in 28 MB, or 60 MB a second. Readers take only its difference of 187 KB. Storing the whole only now and then would make records depend on each other, and we left the format alone.
- **A query node holds the name of every region and delta.** It is sent 23 MB when it starts. For each view it is sent a Prepare of 59 KB and a share of 74 KB, and answers with 19 KB, all as JSON.
- **The planner still passes over all regions several times for each view**, and no one pass is over a fifth of its time. It would fall behind at about twice this size. Larger seals would mean fewer views, since their limit of 80 MB sets the rate.
- **Deltas are too large to merge at this rate**, and one stays until the last region older than it is compacted. By arithmetic each has 22,000 sections, so its directory is 360 KB and its changed keys are 520 KB.
  A node that loads from the store reads both from every delta, which would be 88 GB beside its own 46. Moves and compactions borrow rows from an owner, so this matters when every copy of a region is lost, as when all query nodes restart.
  Rewriting mostly obsolete deltas would make their directories smaller, and the benchmark is too short to show by how much.
