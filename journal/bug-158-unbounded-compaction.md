# Bug 158: a region that cannot be compacted grows without a bound

State: open

## How it showed

An independent review asked why an index node had grown to 1.5 GB in a draft of [the scenarios on S3](fault-suite-on-s3.md). That was probably its cache of files, which is bounded.
But in the planner's tests, with compactions failing, seals kept adding to a region that had been set to 100 times its limit. No real process has been seen to run out of memory this way.

## Cause

`maxOverfill` stops only a bulk load's extra cuts. A compaction holds its whole input, dead rows included, and an index node always admits one job.

## Fix

None was tried. Inserts could be slowed while a region is far over the limit, so long as deletes are still sealed.

## Tests

`TestSealsStopAddingToARegionThatCannotBeCompacted` is expected to fail.

## Cost

None.
