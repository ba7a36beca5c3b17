# Bug 170: one search's scalar indexes held up a collection's seals

State: fixed

Found by: following up the independent [review of values and filters](../reviews/review-of-values-and-filters.md).

## How it showed

A collection had 60,000 rows, each with 3 KB of JSON. A caller sent a few searches whose filter had six operands, each a sum of three paths into that JSON.
They were answered, and the caller sent no more. The next flush took 17.2 s, against 0.5 s before. Each further region would have added as much. A read token is enough.
[The review of values and filters](../reviews/review-of-values-and-filters.md) had noted that an index is built with no meter.

## Cause

A filter's operands are indexed after the read has ended, on the goroutine that applies the collection's views. That evaluated every operand on a whole region before it looked for
the next view, and later on every new row before the view was ready. Only the number of rows in a step was bounded, and not their cost.

## Fix

That work is now [metered](../../internal/role/query/sealed/ranking.go). Each row is allowed about a microsecond, which covers any plain field. Beyond that, one step may do about 0.1 s of work,
and an index that needs more is made over several steps. If a delta's rows would take more, the costly index of their region is dropped, and made again in the same way.
A search never waits for an index. Without one it tests the rows itself, and that is charged to its caller.

## Tests

`TestACostlyIndexIsMadeInStepsAndHoldsUpNoDelta`. On real processes, the flush above now took 0.5 s, in one run.

## Cost

An index on a path into JSON of over 500 bytes can be missing for a while after a region is loaded, or during a bulk load. Searches that filter on it are slower until it is back. That was not measured.
An unfinished index takes 8 bytes a row. The total work is as before, so such a search can still keep a share of one core busy on each query node until its indexes are made. No format changed.

## Review

See the [independent review](../reviews/review-of-placement-and-indexes.md).
