# Bug 193: a query node whose disk fills at once cannot give up its spare vectors

State: fixed

Found by: the independent [review of outages](../reviews/review-of-outages.md).

## How it showed

[A review](../reviews/review-of-outages.md) of [bug 85](bug-085-large-collection-without-the-store.md) saw this by reading. The only query node had 650 MB of vectors on a disk of 3 GiB, and another file then took all but 96 MiB.
The node should have given up the vectors beyond the first 512 MiB, but kept them all. A get, a delete and an insert succeeded, a flush timed out, and the status showed `disk_nearly_full`.

The node needs no restart to recover from the full disk itself: a flush succeeded 0.7 s after 600 MiB had been freed. What it cannot do is free that space by itself.

## Cause

To give vectors up, the node [writes a smaller copy of a region](../../internal/role/query/reload.go) while the old copy serves. A disk that has filled between two of its looks has no room for that copy.

## Fix

If the disk has no room for the new copy, the node first [moves](../../internal/base/disk/memory_linux.go) the old copy's file to memory. It does so under the same file descriptor, so reads go on and need no lock.
The new copy is half the size of the space that this frees. If the other program takes that space first, the old copy goes on serving from memory.

Deleting the old copy first would be simpler. But every owner of a region might do so at the same moment, and reads would then fail for as long as the disk was full.
Shrinking the file in place would need every reader to allow for two layouts at once.

## Tests

`test_query_node_gives_up_vectors_on_a_disk_that_fills_at_once`.

## Cost

While its disk is full, a node holds one region's vectors in memory, which is usually at most 200 MB. Seals wait while they are copied. It works only on Linux.
