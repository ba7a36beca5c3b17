# The sealed search against Faiss

The sealed search, routing included, should cost no more CPU than Faiss's best
on the same ten million rows at a recall@10 of 0.95. It costs about a quarter
less than Faiss given 2,000 queries at once, and a third of what Faiss costs
given one at a time, as Tidewater gets them.

    go run ./test/searchbench -dir /tmp/sb -rows 10000000 -efforts 100
    GLIBC_TUNABLES=glibc.malloc.hugetlb=1 python3 test/searchbench/compare_faiss.py /tmp/sb 16384

This is faiss-cpu 1.16.1 with AVX-512 and huge pages, on one thread, with 2,000
held-out queries. The machine's load was between 25 and 130 on 32 cores
throughout, and the same run varied by half. These figures want repeating on a
quiet one.

## Finding Faiss's best

Each index has HNSW over its centres and an fp16 rerank. For each, the script
finds the fewest probes that reach the recall. The best time seen, batched:

| Lists | Short code | Bytes | Rerank | Probes | CPU a query |
|---|---|---|---|---|---|
| 32,768 | PQ32x4 fast scan | 16 | up to 320 | never reached 0.95 | |
| 32,768 | the same, of residuals | 16 | 200 | 118 | 494 µs |
| 32,768 | RaBitQ fast scan | 16 and factors | 320 | 103 | 633 µs |
| 32,768 | PQ64x4 fast scan | 32 | 120 | 124 | 254 µs |
| 16,384 | PQ64x4 fast scan | 32 | 120 | 81 | 239 µs |
| 16,384 | the same, of residuals | 32 | 80 | 89 | 642 µs |

Fewer than 16,384 lists, more than 32,768, and an 8-bit rerank were not tried.
The winner keeps about 296 bytes a row, to Tidewater's 166.

## Side by side

Fifteen turns each on one core, one after another, each the median of three
passes. Tidewater was the cheapest in all fifteen.

| | Recall | Best | Median | Worst |
|---|---|---|---|---|
| Tidewater, effort 100 | 0.9530 | 177 µs | 217 µs | 254 µs |
| Faiss, 16,384 lists, batched | 0.9508 | 243 µs | 255 µs | 348 µs |
| Faiss, 32,768 lists, batched | 0.9506 | 254 µs | 300 µs | 372 µs |

A batch of 2,000 lets Faiss share each list among ten queries. Three more turns,
with the two commands above, and Faiss's 81 probes also run one query a call:

| Tidewater | Faiss, batched | Faiss, singly (with Python's overhead) |
|---|---|---|
| 176 µs | 288 µs | 704 µs |
| 221 µs | 367 µs | 568 µs |
| 212 µs | 268 µs | 584 µs |

A quarter of Tidewater's time is routing. At a million rows the whole takes 59
to 65 µs.

## What is left

Prefetching into the first or the second cache made no difference. Putting the Go
heap on huge pages, where centres and routing pieces live, saved about 10% in
one trial; moving those into the mapped pages would be the next step.
