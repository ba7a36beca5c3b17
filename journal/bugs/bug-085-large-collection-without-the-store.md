# Bug 85: beyond 512 MiB, gets, exact searches and near-duplicate searches failed while the store was down

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A collection of 650 MB was sealed and served, with default settings. When the object store failed, so did gets, exact searches and searches for
near-duplicates. That breaks P58 of [the promises](../../test/promises/promises.md).

## Cause

To [save disk](../handoff/vectors-on-disk.md), a query node kept float32 vectors for only the first 512 MiB of a collection, however much room it had.

## Fix

A node now [keeps every vector](../../internal/role/query/sealed/vectorcache.go) for which its disk has room. They are in the same file as before, with a checksum for each row,
and take no memory. The file goes when its region is compacted, so deleted rows are erased as before.

Beyond a collection's first 512 MiB, vectors take at most three quarters of the space that the disk can spare. If other files then fill the disk, the node gives vectors up, and it
fetches them again when there is room. For both it [reloads](../../internal/role/query/reload.go) one region at a time, while the old copy serves.

A node whose disk is too small for its vectors, or on which `TIDEWATER_VECTOR_CACHE_MB` sets a lower limit, still needs the store for the rest.
A region that is loaded also lacks them until its reload has finished, if it was borrowed from such a node.

## Tests

`test_reads_of_a_large_collection_without_the_store` and `TestTheVectorCacheFollowsTheDisk`. The latter only pretends to fill a disk.

## Cost

Where there is room, a row takes 524 bytes of a query node's disk in place of 160 at 128 dimensions, and 3,084 in place of 1,572 at 768. Loads write, and moves send, that much more,
and less of the file fits in the page cache. The effect on speed was not measured. `TIDEWATER_VECTOR_CACHE_MB=512` restores the old sizes.

## Review

An [independent review](../reviews/review-of-outages.md) filled a real disk that the logs shared. The fix held, and the review names one limit, which is now [bug 193](bug-193-vectors-on-a-disk-that-fills-at-once.md).
