# An independent review of recall, pages, new types and import

It used pymilvus against real clusters of bb998c03 and a little later, and compared their answers with brute force. Each figure is from one run.

## What broke

- Bug [324](../bugs/bug-324-recall-of-blended-queries.md), which is open, came from mixing odd queries into each run of recall.
- Bugs [316](../bugs/bug-316-shape-near-the-antipode.md), [317](../bugs/bug-317-imported-wkb.md), [318](../bugs/bug-318-import-changed-values.md) and [319](../bugs/bug-319-edges-of-pages.md) are fixed. Nearly all of them were suspected from reading, and most lay where a library is more lenient than its caller.
- Import refused the 16-bit vectors that pymilvus's bulk writer saves in Parquet and NumPy. It now takes them.

## Recall

Each set was searched at k of 1, 10 and 100, and at 10 under a filter, for a recall of 0.95. The odd queries were noise, and means of three rows, a hundred of each. A cell gives the worst of those kinds.

| Rows | First hundred | Last 400 | Odd queries |
|---|--:|--:|--:|
| 400,000 × 48, IP, log-normal norms | 0.991 | 0.979 | 0.981 |
| 400,000 × 48, L2, in groups of 60 near-duplicates | 0.990 | 0.987 | 0.977 |
| 400,000 × 48, L2, drifting as they were loaded | 0.996 | 0.985 | 0.989 |
| 150,000 × 520, L2, away from the origin | 0.990 | 0.975 | **0.919** |
| 150,000 × 520, COSINE, mostly near zero | 0.998 | 0.981 | 0.996 |
| 140,000 MiniLM embeddings, COSINE | 0.989 | 0.970 | 0.986 |

Every search for 0.99 averaged at least that. The metric was within 0.015 of the last 400. Outside IP, each of 1,000 sealed rows was found by its own vector.
These runs had about 3,000 searches of a kind at most, so the calibrator was still cautious.

## What else held

- About 400 random filters over arrays, times and points, with poles and the 180th meridian, indexed and not, on growing and sealed rows of narrow vectors. Each was checked by a count, an order, facets, a search and a grouped search, and some by a delete, a ban or an iterator.
- Search iterators over 2,000 near-copies and 500 copies, with string keys and ranges, under each metric. None repeated or skipped a row, or showed one after its takedown, though rows were relisted, edited, sealed and compacted between pages. A gateway's read-ahead holds only keys.
- The bulk writer's five formats, for fourteen kinds of field. Its NumPy files of nullable fields are pickles, and are refused. Its Parquet gave a rounded value for a nullable integer beyond 2^53; it builds that column in pandas, and import refuses a float so large, so we put that down to the writer.
- 315 files with a damaged byte or a lost end, in dry runs. None crashed the command or changed the number of rows.
- The benchmark's tests on a fake clock keep their loads and assertions. They passed four runs on a busy machine, and one under the race detector.

`--create` takes a CSV column of `1.10` and `1.1` for numbers, as it must for prices. In a nullable field, CSV cannot tell the empty string from null.

## Not tried

Faults, stateless gateways, freshness under heavy churn, collections of over 1M rows, the memory of pages under load, other SDKs, a restore, and `--skip` beyond its existing test.
