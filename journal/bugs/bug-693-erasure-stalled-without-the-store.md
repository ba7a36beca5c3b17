# Bug 693: erasure stalled in an idle collection while the coordinator alone lacked the store

State: fixed

Found by: an independent tester, by reading (K49).

## How it showed

A region was rewritten without a deleted row, and the coordinator lost the store 4 s later. The old file was still there 45 s after that, under a limit of 20 s.

## Cause

A coordinator tested itself only when sealing stalled. A rewrite that cannot be published counts as that, but a failed deletion of old files did not.

## Fix

It now [tests itself](../../internal/role/coordinator/health.go) then too, and resigns if another meta node has the store.

## Tests

`test_old_files_go_when_the_coordinator_alone_lacks_the_store`.

## Cost

In an outage of the store, the meta nodes of an idle cluster probe it twice a second, as those of a busy one do.
