# A review of what a busy node does differently

Somebody who wrote none of it read the [batching](../cluster/batching.md), the [priorities](../cluster/priorities.md) and the admission package, looking for ways to lose a
call, hang a node or starve a caller. Two faults were confirmed, both in the sharing of connections.

## Why the tests had missed them

The flush clock, shared connections and paced reads act only on a busy node. We added a counter of held batches, and it stayed at zero on every
gateway and query node when we read it during `stuttering-gateways`, under the load that most scenarios use. The new scenarios `busy-machines` and `busy-nodes` add bursts of searches,
and wait for a counter to rise before each fault. In their first runs they passed 21 faults, and the longest gaps were 0.63 s for strong queries and 1.24 s for deletes.
That build already had the first fix below, so we do not know whether they would have hit that race. The transport has its own test of it.

## A call right behind the handshake was lost

The dialler read its peer's welcome through a buffer of 1 KiB, which it then threw away. That was safe while only diallers spoke first. A busy peer now calls on
a connection as soon as it has accepted it, and a dialler that is slow to be scheduled finds both in one read. A short call was then never answered. The rest of a long one was taken for a frame header,
and in our test the dialler waited for that frame until the test timed out after ten minutes. The handshake now reads exactly one frame.
We could instead have kept the buffer for the connection's reader, but it would have had to pass through the layers that inject faults and make direct system calls.

## Large replies broke the peer's own calls

On a shared connection, the replies to our searches queue with the peer's own barriers, deletes and searches. A quick read may return 4 MiB, and a connection breaks if 32 MiB are waiting.
So one client of one gateway could disturb another gateway. We had 64 callers fetch 1 MiB each in a loop for 3 s, while the peer made small calls in the other direction, on a machine that was also running the simulator.

| | Small calls made | Failed | Slowest |
|---|---|---|---|
| Before, two runs | 103, 142 | 2, 2 | 204, 136 ms |
| After | 279, 285 | 0, 0 | 27, 32 ms |

A node now calls only on its own connections for 3 s after any reply of 64 KiB on the Fast lane. Batches of that size gain little from sharing. The first burst of large replies still uses the shared connection.
We first chose a minute, with which the table was measured. `busy-machines` then failed, because no call was shared for that long: its occasional audits fetch 300 KB, and each had switched the sharing off.
The large calls themselves overfill their connection and fail either way. Removing the sharing would have been simpler, but it saved about 2% of CPU.

## Suspected, and not confirmed

- **A worker that yields could be starved.** On one core it got 9% of the time beside a goroutine that never blocks, and 4% beside two. Calling `runtime.Gosched` every millisecond, as before, gave 5% and 2%. We corrected the comment, which promised half.
- **Changing the number of processors stops the world.** With 1,031 low-priority jobs that allocate in 4 s, on a busy machine, a sleep of 1 ms took at most 37 ms. Such a change also waits for the collector's mark phase, which can delay a job's result. We did not measure that.
- **Ballast could enlarge idle gateways.** They held 44 MB with it, and 42 to 44 MB before.

By reading alone, we found no lock that a low-priority job of a gateway holds for long and that a search needs. Nor did we find a fault in the call numbers or cancellations of a shared connection, in the direct system calls, or in the feeds that are decoded in place.
A paused peer may now take 3 s in place of 1.5 to be known as down, because each connection finds that out for itself. Searches are hedged long before either.
