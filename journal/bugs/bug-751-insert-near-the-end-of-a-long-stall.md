# Bug 751: an insert that is sent near the end of a gateway's long stall undoes a later delete

State: fixed

Found by: an independent test of the fix of bug 642.

## How it showed

A gateway with its own read replica was paused for over a second. A pymilvus insert was sent to it 0.12 s before it resumed. A delete of that key was sent 80 ms after the insert, through the other gateway, and acknowledged.
The insert then applied. If the pause begins only with the insert, the row stays deleted.

## Cause

The paused gateway's lease had been revoked, so it held up no delete. `watchForStall` allowed for a stateless gateway and an idle replica, but not for a replica that had lost its lease.

## Fix

It now asks whether the replica may have lacked a lease in the last 200 ms, for any reason (`LatelyUnleased`). If so, an insert that has stalled for 40 ms is stopped by any delete since it may have been sent.

## Tests

`test_insert_sent_near_the_end_of_a_long_stall`.

## Cost

As on a stateless gateway, a relisting can be refused if both it and its takedown fall within one stall of its gateway.
