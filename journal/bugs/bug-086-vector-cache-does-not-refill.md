# Bug 86: a collection that fitted the vector cache needed the store after a compaction

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A collection's vectors took 60% of the cache. After a compaction, gets and exact searches failed while the object store was down.
That breaks P58 of [the promises](../../test/promises/promises.md).

## Cause

A compaction's output is loaded while its input still serves, and both counted against the cache. A region that had once found the cache full never got its vectors.

## Fix

If the regions that a node owns fit, a second copy of them [does not count](../../internal/role/query/sealed/vectorcache.go). A region that lacks vectors for any reason
is [reloaded](../../internal/role/query/reload.go) once there is room, as in [bug 85](bug-085-large-collection-without-the-store.md).

## Tests

`test_collection_that_fits_the_vector_cache_needs_no_store`, `TestACompactionsInputAndOutputCountOnce` and `TestARegionGainsItsVectorsOnceThereIsRoom`.

## Cost

During a compaction the cache may reach twice its limit. A reload reads a region's files from the store again. Speed was not measured.

## Review

An [independent review](../reviews/review-of-outages.md) found no fault in this fix.
