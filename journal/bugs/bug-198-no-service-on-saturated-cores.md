# Bug 198: with very small seals on saturated cores, sealing falls behind the writes and every call slows

State: fixed

Found by: the fault suite.

## How it showed

In the closing check of c40d27d, the scenario `zone-long-outage` ran its six machines and their clients on three cores. The suite usually allows four for a cluster.
The second loss of a zone stopped strong queries for 3.0 s, against a limit of 1.5 s. The scenario also reported no service a minute after the zone had returned. No answer was wrong.

We then ran the same seed, 10720801711297281000, five more times side by side, to find out which builds it affects.

| Build | Cores | Result |
|---|--:|---|
| c40d27d | 3 | **Failed**, after the restart of every node |
| c40d27d | 3 | Passed, in 167 s |
| c40d27d | 6 | Passed, in 102 s |
| aa893e9 | 3 | **Failed**, after the restart of every node |
| 624ed7e | 3 | Passed, in 148 s |

## Cause

**Service slows, but it does not stop.** After each fault the scenario has one minute to read back every key that was ever used, 8,192 keys at a time, in dozens of consecutive reads.
In two failed runs that we traced, these reads took a median of 0.7 s, and all succeeded until the minute cut one short. The message names that last read.
Of about 28,500 probes sent during that minute, none failed in one run and one failed in the other. The slowest took 3.4 and 4.2 s.

The calls are slow because of a feedback loop in sealing.

1. While two gateways are down, the deletes sent to them have unknown outcomes, and the clients do not repeat them. So the collection grows from 4,000 rows to over 55,000, in 700 or more regions, and the cores are saturated.
2. The planner [polls the shards](../../internal/role/coordinator/planner/seal.go) for their backlogs, and begins one cut for each poll. A cut holds at most `sealBytes`, which the suite's policy of `200,150ms` makes 59 kB.
3. On saturated cores a poll takes 200 to 300 ms instead of 25 ms, and the planner spends most of its time waiting for one. Three or four cuts a second are fewer than the clients fill.
4. The backlog grows. For each view the gateways route the unsealed rows again, and the query nodes look up the unsealed keys again ([bug 157](bug-157-first-count-after-a-bulk-delete.md)). That leaves less processor time for the polls.

The restart of every node adds enough backlog to start the loop. Compaction is not the cause. The 144 compactions are the planner's limit, and at most 18 of them run while the rest wait to be loaded or committed. Their jobs took about 4% of the processor time.

These runs all had the same seed and three cores. Apart from the first two, they were made to measure recovery, and their histories were not judged.

| Build, and what was changed | Seconds from the restart of every node to the end of the read-back | Backlog meanwhile |
|---|---|---|
| b67bba4 | 46, **timed out**, **timed out** | Grew steadily |
| b67bba4, with a count's mask sent as a list of keys, as 624ed7e did | 48, **timed out** | Grew |
| 624ed7e | 34, 29 | Level |
| b67bba4, with cuts of up to 4 MiB | 25, 24 | Level |
| b67bba4, with the default size and age of seals | 6 | Not compared |

So 624ed7e has the same limit and stays just within it, and the fixes made since have taken the scenario past it. We found no single fix that did so. Together they [cost processor time](../performance/earlier-builds.md#what-the-correctness-fixes-cost).

Only tests set the size of seals. By default a cut of this collection may hold 30 MB, so polls as slow as these would still allow about 100 MB a second.

The stop of 3.0 s in strong queries did not recur, and is not explained. In the two runs that were judged, the second loss of a zone stopped them for 0.6 and 0.7 s.

## Fix

One poll now yields up to sixteen cuts, which the code calls intervals. Each shard marks its backlog at every quarter of its budget, and an interval ends at the first moment when some shard has passed four more marks.
Marks at whole budgets would not do: cutting at every shard's marks makes as many small intervals as there are shards, and taking the earliest nth mark lets a shard that was idle at first put n budgets in one.
Larger cuts remove the symptom too, but they would only override the suite's policy, which is there to make many seals.

## Tests

`TestSealsKeepUpWhilePollsAreSlow` in `internal/role/coordinator/planner` fails without the fix. It runs the planner on a simulated clock, and shows the limit in steps 2 and 3, though not the feedback.
After 8 s of steady writes, the seals were 0.1 s behind with quick polls and 4.4 s behind with polls of 400 ms.

The scenario is unchanged, and showed the bug in some runs on three cores. It takes five minutes and is not part of CI.

    cd test/faults && taskset -c 0-2 go test -timeout 20m -suite full -run TestFaults/zone-long-outage -seed 10720801711297281000

With this fix alone it was run once and **failed**, on a shared disk that took 213 ms over a sync. Up to sixteen intervals were then sealed at a time, but 144 compactions were in flight, and each view took seconds to load.
With [the budget for compaction](../handoff/compaction-budget.md) too, and its folders in memory, it was run once and passed. Two things changed between those runs, so they do not show which one mattered.

## Cost

None.
