# Bug 1800: A new view tags a large write once for each of its rows

State: fixed

Found by: [an independent review](../reviews/review-of-the-speed-work.md). It was never released.

## How it showed

After a write of 2,000 rows whose regions had been rewritten, a gateway looked up 4,000,000 tags before any search could see the new view.
If it lacked some region's centroids, each of those look-ups routed the row again.

## Cause

An index that [inherits](../log/inheriting-growing-rows.md) asked for the cell of each displaced row by itself, but a change's rows are tagged all together.

## Fix

[The heir](../../internal/storage/growing/inherit.go) keeps each change's tags while it copies.

## Tests

`TestAnHeirTagsEachRowOfALargeWriteOnce`.

## Cost

A slice header for each growing change, once a view.
