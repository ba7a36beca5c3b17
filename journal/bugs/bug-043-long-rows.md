# Bug 43: recall was low under IP when a few rows were much longer than the rest

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With one row in 5,000 twice as long as the others, default recall@10 was 0.69 to 0.86.

## Cause

Such a row beats a query's neighbours from far away. Cells are ranked by their centroids, which give no sign of it. The recall samples
followed the same route, so they missed many of these rows too, and did not raise the number of cells far enough.

## Fix

Under IP each region's index lists its 128 longest rows, including those that deltas add ([long.go](../../internal/index/rabitq/long.go)). A search that
probes any cell of the region also scores those that are over 14% longer than is usual there. Long rows in other regions are found as
the search widens. The samples that decide how far it widens no longer depend on the routing ([bug 41](bug-041-new-market.md)).

Each shard's 128 longest growing rows are [considered](../../internal/storage/growing/long.go) by every search under IP.

## Tests

`TestALongRowIsFoundOnceWhicheverCellsAreProbed`, `TestRecallUnderIPWithAFewLongRows`, and `test_recall_under_ip_with_a_few_long_rows`.

## Cost

Up to 128 more rows are scored in each region searched. Such a collection still probes most of its cells: 930 to 1,350 of about 1,500 in the
gateway's test, against 1,270 to 1,520 without the list. A request to a query node has one more byte, in version 29 of the protocol.

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
