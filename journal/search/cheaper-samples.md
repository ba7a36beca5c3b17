# Cheaper recall samples

## The problem

Since [bug 41](../bugs/bug-041-new-market.md), every sample of recall searched every cell and every growing row, so that it would see rows that no route reaches. In a cluster of 1.5M × 128 at 1,350 queries a second,
that took 70 to 88 µs a query, as much as the scan kernel did for the answers themselves. The sampler was never idle, so a larger collection only got fewer samples, and stayed cautious for longer.

## The options

- **Sample less.** An earlier trial made queries dearer, because the calibrator kept its prior.
- **Go back to a wider search along the same route.** That is what hid bug 41.
- **Use that near reference for most samples, and measure what it overlooks.** Chosen.

A near reference probes five times the answer's cells, and at least 256. An *audit* runs the near reference and the full one, and the difference is the blind spot. Its mean is added to every near sample.
While it exceeds a quarter of the misses allowed, or a kind has had fewer than about six audits, every sample is an audit, as before. One audit that finds half of the neighbours out of reach is enough for that.

Otherwise audits are paced by time, at about 1% of a core. We first planned one in every 16 samples. By arithmetic that costs 46 cells a search during the first 100,000 searches of 10M rows, and more in a larger collection.

Collections of under about 800 cells, and answers that came partly from regions searched whole, keep the full reference.

## What it gained

One run of each build, in turn, on three cores of a busy machine, with deletes equal to inserts. The stage took 88 µs a query before and 36 after, and 22 once [routes were shorter](cost-of-lineages.md).
Those windows began 14 s after the gateways started, when samples are most frequent. The benchmark's own recall was 0.963 for both builds. In a unit test, 74 near samples and 12 audits estimated 0.926 where the truth was 0.929.

The price is that a fault which hides rows from even the wider route shows at the next audit, and not the next sample: within 2.4 s at 10M × 128, and 24 s at 100M.

## The calibrator was not the cause of the overshoot

We expected to gain a third of the cells by bringing recall down from 0.97. So we ran the production calibrator, routing and codes over a cluster's own regions, with 8,000 queries and four seeds.

| Searches | 1 to 100 | to 1,000 | to 5,000 | to 20,000 | to 80,000 |
|---|---|---|---|---|---|
| Recall | 0.987 | 0.978 | 0.970 | 0.969 | 0.966 |
| Cells | 191 | 155 | 103 | 96 | 91 |

A fixed nprobe needs about 80 cells for the 0.9575 that a common class plans. So an eighth is left, of which the standard error, the easy classes and the rare ones each take a part. A client who checks 300 queries
has a standard error of 0.004, so we left that slack alone. The cluster's 130 cells had [another cause](cost-of-lineages.md). On [text](effort-on-text.md) the calibrator was to blame.
