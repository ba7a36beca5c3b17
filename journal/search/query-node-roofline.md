# A query node's time at 260M rows, against its roofline

The aim was to halve the query nodes' 1.5 ms a search. **The scan cannot give that: its bytes and pages already move at the speed of memory.** The gains that we found are in [probing fewer cells](pooling-samples.md), and [fewer again](close-calls.md).

## The roofline

A C program read random pieces of 10 GB on one core of a busy 32-core EPYC virtual machine, 140 pieces at a time. These are ns a piece. A dependent miss took 600 to 800.

| Bytes | No prefetch | Prefetch two pieces ahead | And touch 32 pieces' pages together | Four pieces interleaved, with prefetch | The third, without huge pages |
|--:|--:|--:|--:|--:|--:|
| 192 | 107 | 121 | 151 | 99 | 144 |
| 1,536 | 319 | 282 | 219 | 169 | 255 |
| 5,632: a cell | 744 | 480 | 437 | 384 | 468 |
| 11,264 | 1,254 | 763 | 770 | 665 | 900 |

That is about 65 ns for each page of 4 KB and 3 ns for each cache line. The guest's huge pages gain only 7%, so we infer that the host's pages are small.

The profile is of 24 machines of four cores, for 20 s at 25,000 searches a second, with about 1,020 cells and 6.8 visits a search. It is from before the changes below. Stolen time is included.

| Stage | µs a search | Floor | How the floor is counted |
|---|--:|--:|---|
| Short codes and centroids: the kernels, and their prefetches | 470 | 430 | 1,020 cells of 5.9 KB, at 14 GB/s |
| Listing blocks | 150 | 30 | A page of headers for every two or three cells |
| The rest of the scan's Go code | 130 | | |
| Reranks | 140 | 60 | About 600 records at 100 ns; the count is from a smaller collection |
| The rest of a read: decoding, finding regions, keys, reads from disk | 180 | | |
| Links and the scheduler | 135 | | |
| Deltas | 115, or 55 on nodes that were not reloading | | |
| The collector, loading and the rest | 185 | | |
| All | 1,505 | 520 | |

So a third of the time is at its floor, and the rest is in many pieces of a tenth or less. Three fifths of it follows the cells.

## What each change gained

A throwaway program linked the old and new packages into one process, each with its own indexes of 10M × 128, and switched between them every 20 searches. A search had 594 cells on four nodes, under a guessed ceiling,
and 4% of the rows had been appended. The old code took 300 to 360 µs. Ratios are for each of three to five passes, leaving out a first pass that was disturbed, and the same code on both sides gave 1.00.

| Change | Time, over the old | Kept |
|---|---|---|
| **Four runs in a cell's header, and a list of blocks that the collector does not see** | 0.94, 0.96, 0.95, 0.96 | Yes. The two were not timed apart |
| That, with the prefetches of two or four cells interleaved | 0.93 to 0.99 | No |
| With those of four or eight, and no touching of pages | 1.01 to 1.06 | No |
| With prefetches to the first level, or non-temporal | 0.93 to 0.96 | No |
| With 20 blocks of look-ahead, not 32 | 0.92 to 0.95 | No: within the noise |
| With 12 | 1.02 to 1.04 | No |
| With 96 signs, not 128 | 0.96, and 998 reranks for 414 | No |

That program has no collector running, and its headers are warmer than a real node's, so it may understate the first line.

**A query node may now keep garbage up to a twentieth of its codes.** With 110 MB of heap beside 4.6 GB of codes it allocated 39 MB a second, and so collected about once a second. Marking and write barriers took 3.5 to 5% of its time,
and the longest pause was 7 to 53 ms on each of seven machines that we looked at. By arithmetic it now collects a sixth as often, for 4% more memory.

**A region that catches up tests each changed key in a Bloom filter of its own keys,** as a compaction's outputs already did. It had looked them all up in the node's key index, which was 16% of the query nodes' time while most were reloading regions.
`BenchmarkCatchUp` took 167, 130 and 130 ms without, and then 100, 57 and 52 with it, on a busy machine. What is left is decoding the keys.

## On the machines

A second profile had these changes but the last, with [pooled samples](pooling-samples.md), [close calls](close-calls.md) and other work, and 280M rows. It is one profile of each build, on hosts whose speed wanders, so it cannot divide the gain.

| | Before, two minutes after a start | After, three minutes after one |
|---|--:|--:|
| Cells a search, by gateway | 838 to 1,334 | 709 to 775 |
| Answering reads, µs a search | 1,067 | 829 |
| Of that, listing blocks | 153 | 81 |
| For each cell, ns | 150 | 110 |
| The whole process | 1,505 | 1,508 |

**The whole did not fall, because 20 of the 24 nodes were by then reloading regions,** which took about 330 µs a search.
The old build had settled at about 770 cells after five minutes. So close calls saved about 5% of the cells there, where replays gave 13%. The estimates of recall were 0.978 to 0.984 in both. The collection had also aged, and we cannot say how much of the difference that explains.

## What lost

- **Fewer signs for wide rows.** At 2M × 768 and 1,329 cells, 320 signs took 0.94 of the time of 384, and 256 took 0.87. They lost 0.0005 and 0.0015 of recall, which costs about as much in cells.
- **Fewer reads from disk under a guess.** Two or three rows that lie together by chance look like a crowd. Scaling that test took an ordinary search on seven nodes from 0.59 reads to 0.30, but lost up to 0.002 of recall among near-copies.
  The commit is "rabitq: judge a crowd by its density when a guess cuts the result short".
- **We suspected that wide searches were taken for thorough ones,** which costs 30% for 0.0004 of recall. At 2M × 768 they were with 1,329 cells on one node, and never with 411 on two. We left the rule alone.

By arithmetic only: skipping half of a cell's blocks saves lines and no pages, so about 13% of the scan. Aligning cells to pages saves 6%, and a header of two bytes a row 6%.

## What stands in the way

Only [second entries in other regions](sub-cells.md#what-is-left) would halve the cells. A rule that stopped each search at its best cell would save [at most a fifth](cells-for-each-query.md#what-any-rule-could-gain).
