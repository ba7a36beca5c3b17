# Bug 642: An insert that stalls for under 0.2 s undoes a later delete if its gateway had let the collection idle

State: fixed

Found by: an independent test of the core.

## How it showed

A gateway with its own read replica was paused for 0.12 s, with a pymilvus insert waiting for it. A delete of that key was sent 80 ms later through the other gateway, and acknowledged.
The insert then applied. If the paused gateway has just read the collection, the row stays deleted.

## Cause

The fix of bug 490 relies on such a gateway's leases to hold up the delete (`stall.go`). A read replica that has gone idle holds none.

## Fix

A gateway whose replica is idle, or has just resumed, dates inserts as a stateless one does. One that has stalled for 40 ms is stopped by any delete since it was sent.

An insert that applies within 40 ms still races a delete of that time, and may follow it. A cluster with stateless gateways rules that out too, by holding every delete's reply for 50 ms. We did not extend that cost to all clusters.

## Tests

`test_briefly_stalled_insert_to_an_idle_collection`.
