# Bug 642: An insert that stalls for under 0.2 s undoes a later delete if its gateway had let the collection idle

State: open

Found by: an independent test of the core.

## How it showed

A gateway with its own read replica was paused for 0.12 s, with a pymilvus insert waiting for it. A delete of that key was sent 80 ms later through the other gateway, and acknowledged.
The insert then applied. If the paused gateway has just read the collection, the row stays deleted.

## Likely cause

The fix of bug 490 relies on such a gateway's leases to hold up the delete (`stall.go`). A read replica that has gone idle holds none.

## Tests

`test_briefly_stalled_insert_to_an_idle_collection`.
