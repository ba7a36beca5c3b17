# Bug 158: a region that cannot be compacted grows without a bound

State: fixed

Found by: an independent review.

## How it showed

An independent review asked why an index node had grown to 1.5 GB in a draft of [the scenarios on S3](../testing/fault-suite-on-s3.md). That was probably its cache of files, which is bounded.
But in the planner's tests, with compactions failing, seals kept adding to a region that had been set to 100 times its limit. No real process has been seen to run out of memory this way.

## Cause

`maxOverfill` stops only a bulk load's extra cuts. A compaction holds its whole input, dead rows included, and an index node always admits one job.

## Fix

A region that has gained 1 GiB, or 8 million rows, is overgrown (`view.Region.Overgrown`). Every role then treats it as it does a damaged region: no row is routed to it,
every search scans it whole, and it is the first to be compacted. New rows go to their nearest cell in the other regions, or make new regions if there are none.
So no write is refused, and deletes are sealed as usual. `tidewater status` shows `region_overgrown`, with the last compaction's error, or the lack of room or of an index node.

A compaction that was under way when some region became overgrown is [done again](../../internal/role/coordinator/planner/outdated.go). Its lineage assumes that rows were compared with that region's centroids.
The second attempt traces its centroids to no others, so it is never discarded for that reason.

Holding back the seals was the other choice. A seal takes a log's inserts and deletes together, so that would have stopped deletes from being sealed, and one region's trouble would have refused all of a collection's inserts.

The limit is checked between waves of seals. So a compaction's input is at most a base of 200 MiB, that gigabyte, and what the last wave added. A wave is up to three cuts of 80 MiB for each
index node, and at most 16, with the rows that it moves from other compactions. A job still holds its input about three times. A region that an earlier version let grow beyond the limit stops growing, but is compacted whole.

## Tests

`TestSealsStopAddingToARegionThatCannotBeCompacted`, `TestWritesAreSealedBesideAnOvergrownRegionUntilItIsCompacted`,
`TestACompactionIsRepeatedIfARegionBecomesOvergrownMeanwhile`, `TestACompactionIsCommittedWhileRegionsKeepBecomingOvergrown` and `TestAnOvergrownRegionIsReportedWithItsCause`.

One run on real processes was too long to keep as a test. With the failpoint `compact/before` set to `fail`, 160,000 rows of 2,048 dimensions were inserted, and one was deleted and sealed.
The region stopped at 1,063 MiB, and the status named the failure. The count was right, and 100 of 100 rows were found by their own vectors, both then and after the failpoint was cleared.
The region was compacted within 21 s of that, and the index node's memory peaked at 2.7 GB.

## Cost

While a region is overgrown, every search of its collection scans a gigabyte's worth of rows. If compaction stays broken, further regions follow, and searches get slower with each.
That was not measured under load. No file or message changed its format, but all nodes must agree on the limit, so messages between nodes are now at version 31.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
