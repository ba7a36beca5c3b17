# Overlapping the misses of the TLB

At 10M × 128, a fifth of a search's time was spent on prefetch instructions themselves. Each waits for a walk of the page tables, and a Go call for each line puts so many instructions between them that few walks overlap.
`kernel.PrefetchEach` takes a list of pointers, at four instructions a line.

These are µs for the scan of 116 cells of 512 rows on two nodes, measured as in [the guessed ceiling](guessed-ceiling.md#what-it-gains). Equal variants agree to within 1%. Each line includes those above it, and the answers are the same.

| Change | µs |
|---|--:|
| Before | 183.5 |
| Fetch a batch's records after listing them all, and measure them in one kernel before any branch | 170.5 |
| Prefetch them from a list | 168.9 |
| The same for the cells' headers | 165.8 |
| And for the cells' first pages | 164.1 |
| And their second pages | 162.4 |
| Prefetch centroids only to the second level | 161.3 |

These did not help:

| Change | Effect |
|---|---|
| Prefetch a row's record as soon as its short code passes, to overlap with the scan | 6 to 9% slower, since most are never reranked |
| Touch the pages of 64 or 256 cells together, not 16 or 32 | None |
| Prefetch 16 or 64 blocks ahead, not 32 | 6% and 1% slower |

## Routing

`routebench` had six copies of a table for 100M rows, with 401,000 cells in 2,300 regions, in huge pages. A route had about 450 cells. Each line is in µs, and adds to the second.

| Change | Route | Tag |
|---|--:|--:|
| Before | 110.0 | 15.2 |
| Touch the headers and pages of all the regions that are about to be opened | 97.7 | 13.6 |
| **Prefetch their first blocks** | 96.5 | 13.3 |
| Prefetch 32 blocks ahead, not 12 | 96.8 | 13.7 |
| Prefetch the centroids' bytes 48 at a time, in place of a steady stream | 104.9 | 12.9 |

So only the first 24 centroids are prefetched together. A table of 10M rows stays in the cache, and gains nothing.

## Lineages in a large table

Each turn of [the search for former cells](cost-of-lineages.md) tested every region, scored every region again, and then discarded most. The table now lists its regions by horizon, and a turn takes only its own, with the scores that the route already has.

With made-up lineages on the same table, and the builds side by side on a busy machine, a route took 104, 158 and 164 µs before both changes, and 113, 115 and 125 after. The run that took 104 also tagged rows a third faster than the others of its build.
Without lineages it took 99 to 101 before, and 86 to 91 after. On a real cluster's 168 regions, the cells, the recall and the time did not change.

## Cells in several runs

In a profile at 270M rows, listing blocks took 14% of the scan, partly in waiting for the runs that appended rows make. Their lists and first pages are now prefetched together too.
With the last tenth of each cell appended, and 300 cells on three nodes, the scan went from 242 µs to 235. Separate processes had been too noisy to show that.

## A further pass, which found little

One node scanned 122 cells of 10M rows, each in three runs, under a guessed ceiling. That is 690 KB, and took 57 µs, or 12 GB/s. One core here reads random pieces of that size at 12.5.
Variants took turns every 20 searches in one process, on a busy machine, and gave the same answers.

| Change, by itself | Effect |
|---|---|
| **Test the guessed ceiling inside the kernel** | 4% quicker |
| List blocks without write barriers | 1% quicker |
| Measure the next cell's centroid before scanning this one | None |
| Measure 32 centroids together | 9% slower |
| Touch the pages of four cells at a time, of one, or of none | 2%, 6% and 5% slower |
| Keep four runs in a cell's header | None |
| That, and prefetch each candidate's key, fingerprint and bit of liveness | 1% quicker |

The last two first seemed to save 10%, because seven variants shared the new indexes and kept them warmer. The commit "rabitq: keep four runs in a cell's header" has them.

Scanning a cell once for several searches was ruled out by arithmetic. At 25,000 searches a second, 4 ms of them make 60,000 probes among 2.4M copies of cells, and popular topics add only a little.
