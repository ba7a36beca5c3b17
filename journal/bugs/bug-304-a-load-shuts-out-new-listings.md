# Bug 304: under the limit on inserts, a load shut out new listings

State: fixed

Found by: [an independent review](../reviews/review-of-short-codes-and-the-budget.md). It was never released.

## How it showed

Eight loaders each sent 4.6 MB a second to a real cluster whose compactions were held up for 50 s. The limit on inserts fell to 2 MiB a second.
In the next 64 s, a ninth client had 3 of its 24 one-row upserts accepted. The others waited for 3 s and were refused, or were overtaken by the delete that it sent half a second later.

## Cause

Each shard had one leaky bucket, and all inserts waited while it was over its level. Held calls start together, so each release put 37 MB into buckets that then took 18 s to drain.

## Fix

A second bucket counts only the inserts of up to 64 KiB on the shard, and those wait only for that one. They count in the first too, so the total still keeps to the limit over time.
In the same trial all 146 upserts were accepted, and the loaders averaged 2.4 MB a second while the limit was at its least. Each build ran once.

We did not build the two simpler options. Exempting small inserts would leave ordinary churn with no limit at all. Capping the bucket's level had already been removed, because it let many large callers through at any rate.
A load that is sent in small calls, or spread over so many shards that each part is small, still competes with new listings.

## Tests

`TestALoadThatUsesUpTheLimitHoldsOnlyLargeInserts`, in internal/lab/sim.
