# Priorities on a machine that runs every role

## The problem

[Shared machines](shared-machines.md) missed the strong p99 when half busy, and the aim was to pass at 85 to 90%. **We did not reach that reliably.** The priorities shorten the tail near saturation and keep a
long scan from spoiling it, but they gain nothing under `tidewater up`, and garbage collection still sets the p99. Earlier tests missed the problem because none ran several roles in one process near saturation and judged the latency.

Unless a table says otherwise, the figures are from three nodes with every role, each pinned to two cores of one 8-core EPYC virtual machine, with 2M rows and compaction running. Each run starts from the same
copy of the data and lasts 15 to 25 s. Recall was not sampled. The host took up to 6% of the machine in some runs, and **that moved the p99 more than most of the designs did**, so every run of the comparisons is listed.

## The causes

We cut execution traces into 20 ms steps, and looked at what was running whenever the run queue was long.

- **Query workers never let Go poll the network.** They called `runtime.Gosched` every millisecond, but the scheduler polls only when no goroutine is runnable, and one that has called `Gosched` still is.
- **Bursts ran at the priority of searches.** An index node's seal took a core for 240 ms, a stream node's for 60 ms, and a gateway's change of view for 36 ms.
- **A goroutine keeps its processor through much of a log sync.** Under overload the processes used only 5.3 of their 6 cores.
- **The collector's mark phase** lasted 50 to 80 ms, nearly twice a second. On an 8-core machine of a large cluster it took two processors for 290 ms, and the run queue went from about 25 to about 100.

## The designs

These runs are at 6,000 queries/s, where the processes were 78 to 89% busy. A dash means that over 1% of the strong queries were refused.

| Design | Strong p99, ms | CPU a query, ms |
|---|---|---|
| Before | 248, -, -, 79 | 0.82, 0.83, 0.83, 0.78 |
| Workers on threads of niceness 3, each with an extra Go processor (ceb50f1) | 99 | 0.85 |
| Workers yield to the network poller | 100 | 0.83 |
| Yield, and compaction at niceness 19 | 1,110 | 0.88 |
| Yield, and kernel time slices of 0.3 ms | 238 | 0.81 |
| Yield, and seals and compaction at niceness 10 | 84 | 0.84 |
| That, with a timer slack of 50 µs in place of 500 | 1,096 | 0.88 |
| That, with the usual slack and one spare Go processor | 76 | 0.87 |
| That, with two spare processors and none added for each job | - | 1.05 |
| Workers on threads of niceness 2, seals and compaction at 12, and a fixed number of processors | 119 | 0.86 |
| Yield, seals at 5, compaction at 10, and one spare processor (d0b58c3) | 144, 150, 71 | 0.88, 0.88, 0.82 |
| That, without the spare processor (**kept**; see below) | 79, - | 0.81, 0.88 |
| d0b58c3, with one execution slot a core for routing, tagging and growing rows | 71, 111 | 0.86, 0.89 |
| Those slots shared with the scans, in place of the yield | 81, 112 | 0.86, 0.87 |
| d0b58c3, with region loads and deltas at niceness 5 | 98, 88 | 0.89, 0.85 |
| Loads and deltas at niceness 5 in place of their sleeps, without the spare processor | 91, 124 | 0.83, 0.81 |

We kept the [yield](../../internal/base/cpu/yield.go), because it matched the threads for less CPU: 0.98 against 1.05 ms at 4,000 queries/s. It replaced the workers' `Gosched`.
[`cpu.Run`](../../internal/base/cpu/priority.go) replaced `cpu.Background`. It lowers a job only after the job has used some processor time, so a small seal or a wait for the object store never stops the world.
Seals stay at niceness 5, because searches get dearer while seals are late, and that could feed on itself under overload.

Execution slots were our first guess, and gained nothing that we could measure. In those runs the strong p99 was only 14 to 30 ms above the bounded p99, and the medians differ by 14. What remains is the backlog
of searches, and no order of service shortens it. Niceness 19 was another wrong guess. Goroutines waited up to 78 ms to assist the collector, probably because it needed the starved thread.
We had hoped to delete the sleeps in `sealed/pace.go`, but the runs without them were no better, so they stay.

At 5,600 queries/s we also made gateways avoid a query node with calls in flight ten times more strongly. The strong p99 was 78 and 62 ms, against 77 and 58, so we left that alone. Three nodes offer little choice, and it may do better on many.

## What the priorities gain by themselves

These runs are of 314fbab, with the priorities switched off and on. The host took almost nothing. Nodes with every role still had the spare processor, except in the second row.

| Set-up | Strong p99 without, ms | With | CPU a query without, ms | With |
|---|---|---|---|---|
| Three nodes, 7,500 queries/s | 108, 111 | 99, 83 | 0.60, 0.61 | 0.65, 0.64 |
| The same a few minutes later, with no spare processor | | 81, 78 | | 0.54, 0.57 |
| Three nodes, 6,000 queries/s, with an exact search and a filtered count of every row each 5 s | 172 | 73 | 0.73 | 0.85 |
| `tidewater up` on six cores, 6,500 queries/s | 36, 35 | 33, 40 | 0.63, 0.65 | 0.67, 0.66 |
| The same at 8,000 | 63 | 89 | 0.60 | 0.64 |
| One node on one core of a busy machine, 200,000 rows, 2,000 queries/s | 66, 39 | 42, 31 | 0.29, 0.29 | 0.34, 0.30 |

The spare processor was meant to stand in for one that a log sync holds. It cost CPU, and gave no better tail, so we removed it. The two runs without it were not alternated with the others.

The exact searches took 0.25 to 0.47 s, where they had taken 0.16 to 0.34. The counts took 4.1 to 4.9 s in place of 1.5. A bounded read that outlasts its bound is run again, which probably explains half of that, and the extra CPU in that row.

Under `tidewater up` the kernel already schedules the roles, and the priorities gained nothing. They cost about 5% of CPU in all three pairs, and the one pair at 8,000 was worse.
Two further runs at 8,000, one without the yield and one without the low-priority threads, each refused over 1%, so that rate is at the edge and we cannot say which part costs.
Earlier we tried four other things there, at 5,000 queries/s, in one run each with a warm-up that proved too short.
Against 59 ms for the old build and 77 with the yield alone, the strong p99 was 95 with a kernel time slice for each role, 117 with gateways and query nodes at niceness 3, 102 with a spare processor in every process, and 106 with less timer slack.

## Not done

- We have not measured the priorities on 8-core nodes, or across a real network.
- Routing and the search of growing rows still share Go's run queue with the log. Region loads and deltas still pace themselves by sleeping.
- The collector's workers cannot be given a priority. Only a shorter mark phase will help there.
