# Bug 751: an insert that is sent near the end of a gateway's long stall undoes a later delete

State: open

Found by: an independent test of the fix of bug 642.

## How it showed

A gateway with its own read replica was paused for over a second. A pymilvus insert was sent to it 0.12 s before it resumed. A delete of that key was sent 80 ms after the insert, through the other gateway, and acknowledged.
The insert then applied. If the pause begins only with the insert, the row stays deleted.

## Likely cause

The paused gateway's lease has lapsed, so it holds up no delete. `watchForStall` allows for a stateless gateway and an idle replica, but not for a replica that has lost its lease.
The two calls are within the 200 ms that the guide calls concurrent, as they were in bugs 490 and 642.

## Tests

`test_insert_sent_near_the_end_of_a_long_stall`, which is expected to fail.
