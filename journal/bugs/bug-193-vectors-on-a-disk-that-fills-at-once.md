# Bug 193: a query node whose disk fills at once cannot give up its spare vectors

State: open

Found by: the independent [review of outages](../reviews/review-of-outages.md).

## How it showed

[A review](../reviews/review-of-outages.md) of [bug 85](bug-085-large-collection-without-the-store.md) saw this by reading. The only query node had 650 MB of vectors on a disk of 3 GiB, and another file then took all but 96 MiB.
The node should have given up the vectors beyond the first 512 MiB, but kept them all. A get, a delete and an insert succeeded, a flush timed out, and the status showed `disk_nearly_full`.

The node needs no restart to recover from the full disk itself: a flush succeeded 0.7 s after 600 MiB had been freed. What it cannot do is free that space by itself.

## Cause

To give vectors up, the node [writes a smaller copy of a region](../../internal/role/query/reload.go) while the old copy serves. A disk that has filled between two of its looks has no room for that copy.

## Fix

None was attempted. The simple change is to delete the old copy first. But every owner of a region may do so at the same moment, and the other program may take the freed space before the new copy is written.
Reads that work today would then fail for as long as the disk is full, which is worse. A safe fix must shrink the file in place while it is being read.

Free some space. Or restart the node, which empties its folder; that was not tested on a full disk. `TIDEWATER_VECTOR_CACHE_MB=512` keeps the node from taking the space in the first place.

## Tests

`test_query_node_gives_up_vectors_on_a_disk_that_fills_at_once`, which is expected to fail. It passes if the other file leaves 700 MiB free.

## Cost

None.
