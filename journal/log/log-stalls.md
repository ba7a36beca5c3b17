# Why the log stalled during seals, compaction and trims

At a million rows of 768 dimensions, on six cores, the strong p99 was over 100 ms while half of the processor time was free and the
bounded p99 was 22 ms. Inserts and deletes were as slow as strong searches, so the log was stalling. [We had suspected](../search/wide-searches.md) that its syncs
waited for compaction's writes. That was a part of it, but the largest cause had nothing to do with the disk.

All runs are on eight-core virtual machines, whose disks have ext4 with no journal and a flush that costs almost nothing.

## What a trace of the disk showed

We recorded every block request for 20 s of a failing run at 2,800 searches a second, and listed the gaps between flushes. A healthy log flushes about every 8 ms.

| Gaps | What the disk was doing | Cause |
|---|---|---|
| 95, 33, 151, 101, 33 and 99 ms, all on a two-second beat | Nearly nothing | A seal stalled the leader's process |
| 45, 40, 31 and 61 ms | Writing 100 to 200 MB | The folder store synced a compaction's output |
| 85 ms | Nothing, and then discarding 279 MB | All three replicas unlinked trimmed segments |

## A seal could not be preempted

The two gaps of the first kind that we read closely began just after a small object was stored, which a seal does first with its record of deletes. The leader's profile had 0.22 s in the loop that copies a seal's vectors into
the file's buffer, for three seals. It had 0.19 s in `runtime.suspendG`, where the garbage collector spins until a goroutine stops to have its stack scanned.

Go preempts a goroutine at a function's stack check or by a signal. This loop had no stack check, because its callback was a leaf. A signal cannot stop it inside
`memmove`, and that is where it nearly always was, because each new page of the buffer faulted, at about 8 µs a page (calculated from the profile). The buffer, of about 35 MB, is also large enough to start a collection.

We first guessed that the process was stopped by [the change of GOMAXPROCS](../cluster/priorities.md) that lowers a seal's priority. The runtime's histograms showed only one such pause above 10 ms in a run,
and no long pause for a collection. So most of the time the world was not stopped, and the other goroutines were held up by a collection that could not finish. We did not trace where they waited.

`codec.Append` now makes the copy, with a preemption point for each row. Compaction's outputs use the same loop, which matters where one process has every role. We did not reuse the buffer instead,
because a seal's bytes stay in memory to serve readers, and that would not have helped compaction.

## Large files go to the disk a megabyte at a time

A small C program appended and synced 30 KB to each of three logs every 8 ms, while it wrote or removed files of 96 MB. Each cell has two runs.

| The large file is | Longest wait of a log, ms | ms a file |
|---|---|---|
| Absent | 1.4, 2.9 | |
| Written and then synced, as the store did | 52, 45 | 284, 295 |
| Written back by the megabyte, without waiting | 49, 37 | 49, 51 |
| **Written back by the megabyte, waiting for each** | 4.2, 2.1 | 102, 104 |
| The same, with a rest after each | 1.7, 3.0 | 201, 158 |
| Synced after each megabyte | 1.7, 1.7 | 109, 107 |
| Synced after every four | 4.4, 3.3 | 307, 373 |
| Unlinked | 16, 14 | 21, 22 |
| Truncated by 4 MB, with rests | 2.4, 2.6 | 78, 72 |

What matters is the depth of the disk's queue, so starting writeback early does nothing unless the writer waits. `disk.WriteBack` keeps two steps of a megabyte in flight. We chose it over a sync for each
megabyte, which would cost a journal commit and a cache flush each on other disks. The store still ends with the same sync. Waiting for writeback consumes the kernel's report of a failed write, so the store fails the Put on that error.
Other systems than Linux write as they did.

It replaces the query nodes' own `writeBehind`, which started writeback of a whole file. That was harmless in a steady state, but the first delta after a bulk load sent everything that the load had left in the page cache.

## A trim no longer waits for the unlink

The log's disk goroutine unlinked trimmed segments before it acknowledged the write that carried the checkpoint. The discards came about 80 ms later, and we take that time to be the freeing of cached pages. The folder now holds the file open while it unlinks it, and closes it on another
goroutine. The format, the writes and the syncs are unchanged. The space comes back that much later, which is less than the pause before a failed write is retried.

## What each change gained

These are two alternating rounds at 2,800 searches a second for k = 10, with windows of 15 s, in ms. The two disk changes were timed only together.

| | Strong p99 | Insert p99 | Longest insert | Insert p99 in the first 5 s after loading |
|---|---|---|---|---|
| Before | 142, 129 | 150, 139 | 220, 197 | 607, 183 |
| With the preemptible copy | 27, 26 | 32, 29 | 78, 73 | 457, 288 |
| With paced writeback and the background unlink too | 24, 23 | 22, 23 | 29, 37 | 23, 23 |

The processor time of a query stayed between 1.06 and 1.16 ms.

## Against 5685f9e

The builds ran alternately as [before](../search/wide-searches.md#against-5685f9e-both-goals-were-missed), and a build's rate rose a tenth after a pass and fell after a miss. The new build is a2abc76. Recall was not sampled.
Each entry is a rate, with its strong p99 and its processor time a query in ms. Passes are in bold.

| | Round 1 | Round 2 | Round 3 | Round 4 | Round 5 |
|---|---|---|---|---|---|
| k = 10, old | 2,600 (113, 1.81) | 2,363 (127, 1.72) | 2,148 (108, 1.78) | **1,952** (32, 1.73) | **2,147** (33, 1.53) |
| k = 10, new | 4,300 (refusals, 1.43) | 3,909 (refusals, 1.38) | 3,553 (87, 1.27) | **3,230** (32, 1.25) | **3,553** (44, 1.17) |
| k = 100, old | 1,450 (577, 3.98) | 1,318 (106, 4.09) | **1,198** (46, 3.78) | **1,317** (22, 3.22) | **1,448** (34, 3.20) |
| k = 100, new | 2,500 (refusals, 2.43) | 2,272 (252, 2.47) | 2,065 (119, 2.41) | **1,877** (30, 2.22) | **2,064** (36, 2.13) |

**The highest passing rates differ by 1.65 times at k = 10, where the goal is 1.5, and by 1.43 times at k = 100, where it is 2.** The machine grew faster during the series, and every last trial passed, so neither limit is
bracketed well. Two profiled runs before the series, at 4,400 and 2,500, were overloaded too. In the new build's misses the bounded p99 now equals the strong one, so they are for want of processors.

## Where the time goes now

These shares are from those two profiled runs.

| | k = 10 | k = 100 |
|---|---|---|
| Query nodes: scanning signs | 20% | 13% |
| Query nodes: reading cached rows | 10% | 23% |
| Query nodes: placing and rotating loaded rows, twice each | 8% | under 5% |
| Query nodes: repacking | 2% | 4% |
| Gateways: growing rows | 20% | 19% |

We changed none of them. Rotating a row once would save at most 1.5% of the cluster's time, and would need a block's residuals to be kept, because all its records are written before any row is added.
Repacking is at most 2.5% of the cluster's time. Both are far below this machine's noise. The goal at k = 100 needs the system call for each row to go, and a good deal more.

## Why the tests missed it

A seal of 128 dimensions is a sixth of the size, so its stall fits within the limit on the p99. The fault scenarios that judge time use narrow rows and small files. And `tidewater_stream_sync_seconds` looked healthy,
since a stalled leader starts no sync. A test now checks that a collection can finish during the copy. The two disk changes alter only timing, and no test asserts it.

## What we left alone

- **Preallocated segments and `fdatasync`.** They spare a sync the journal's commit, but these disks have no journal, so we could not have measured a gain. They would also change how recovery finds the end of a log.
- **Gradual truncation of the store's and query nodes' files.** It would save up to about 15 ms a file, and no gap in the trace came from such a deletion. Truncating would also damage a file that a reader has open, or that has another hard link.
