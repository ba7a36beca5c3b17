# An independent review of the retry guard

It covered bugs 21 to 29, 32 to 34, 37, 39, 97 and 133, which share [one fix](../api/what-clients-send.md).

## What it found

- [Bug 146](../bugs/bug-146-delete-by-filter-outlives-its-retry.md), a lost write, is fixed.
- [Bug 137](../bugs/bug-137-honest-calls-fail-the-challenge.md), in which honest calls fail, and [bug 138](../bugs/bug-138-retry-older-than-assumed.md), the rest of bug 33, were fixed later by a [durable record](../log/record-of-last-writes.md).
- The files of bugs 40, 124, 127 and 128 have its verdicts on their arguments.

## What held

A proxy lost the reply to a pymilvus upsert of 12 keys on four shards, a delete of them, a delete by filter, and an insert with auto IDs. Before each retry a row was taken down,
changed or listed again, and a fault followed. The faults were an election, a flush and a restart of every log replica, and that restart after a delete of 40,000 other keys. No retry undid anything, in one run of each.

`every-workload` caught each of the three planted bugs of promise 11 that the fix had moved, and named that promise. The third now removes the send time altogether, which is a coarser bug than before.

## A process that vanished

In one run a paused gateway's process ended with no log line, 1.6 s before the test would have woken it. We did not find who ended it. The launcher threw away each node's exit status,
so it now writes a fatal signal into the node's log.

We also removed one possible cause. Linux sends a child its parent-death signal when the *thread* that started it ends, and Go ends a thread whose goroutine exits while locked to it.
The launcher now keeps that thread until the node has exited (`TestANodeOutlivesTheThreadThatLaunchedItAndItsSignalIsLogged`). We know of no such goroutine in `tidewater up`, so this may not have been the cause.
