# Inheriting the growing rows' codes, and not waiting for a stalled reader

**A read replica's time fell by 5 to 8%, where we had hoped for a quarter.** Copying the codes costs as much as encoding them again. The gain is in the searches, and in two stops of the world for each view.

## The problem

Each view has its own [index of growing rows](growing-layout.md), and views now come every second. So every gateway encoded each row three or four times, in a job that took an extra processor and gave it back, and each of those changes stops the world.
It also kept each shard's 128 longest rows in a list that it copied at every insertion, although only inner products use that list.

## What each change gained

[`BenchmarkFullLoad/local`](../../internal/cluster/readreplica/bench_test.go) now has a view every second and a backlog of 2 to 3 s. The builds ran side by side three times on busy shared cores, with four Go processors each. Its total includes making the load.

| Each adds to the last | µs a search, in all | Of that, filing ahead | Search p99, ms |
|---|---|---|---|
| Before | 189, 180, 165 | 18, 17, 17 | 3.3, 2.1, 1.5 |
| Long rows are listed only under IP | 186, 180, 161 | 16, 17, 12 | 2.6, 1.9, 1.5 |
| **An index [inherits](../../internal/storage/growing/inherit.go) the last one's codes** | 174, 172, 156 | 18, 17, 16 | 6.9, 4.6, 1.5 |
| And prefetches whole chains as it does (not kept) | 177, 172, 153 | 20, 19, 17 | 3.8, 7.1, 1.9 |

The copy lays each region's codes side by side, in extents that they fill, which is where the searches gain. **The p99 was worse in two of the three runs,** probably because the copy takes one of the four processors where the old job had a fifth.
We kept it because a stop of the world waits for a thread whose host has taken its core, which this machine does not show. On the large cluster the copy took 1.4% of a gateway.

| Wrong guess | What we found |
|---|---|
| A copy would be ten times cheaper than encoding | Both wait for memory, about 0.4 µs a row |
| Atomic stores were the rest | They had a third of the copy's samples. Without them the misses moved to the next load |
| Prefetching the directory's slots would shorten a search | 136, 139 and 146 µs became 137, 138 and 150 |
| One index for all views would be better still | Not built. It would save the 1.4%, and every search would pass over sealed rows' codes |

## A reader that loses its processor

Searches bring the indexes of keys and of cells up to date, one at a time, and the others waited for that one. On [the large cluster](../performance/gateway-at-full-load.md) some search was doing so for about a tenth of the time,
and a gateway whose host took half of its cores logged waits of up to 287 ms in this stage. Now a search that finds another at work reads the changes that are not yet indexed, if they have at most 1,024 keys in a shard or 4,096 rows.
That covers a stall of about 70 ms at the full load. It gets the same answer, which `TestReadsDoNotWaitForAStalledUpdate` checks. Searches with a filter or under IP still wait for the cells.

**This was not timed by itself, and we overrated it.** The stage had 8 to 23% of the slow searches' time, and we took all of that for this wait. But where it was slow on every gateway at once, the reads were session reads,
and a leader had just stalled. A read that cannot tell at its start that it needs a newer snapshot waits for one inside this stage.
The first version ranked the unfiled rows of every cell. An existing test, which counts the rows that a search of some cells finds, failed on that.
