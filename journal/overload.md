# Past saturation, and the cost of waking up

## Overload

The first overloaded run did not shed load; it collapsed. Every queue was bounded, which we had
thought enough. But a search was decoded, routed and sent before it met a full queue, and the query
node then dropped it for having waited half a second. All the work was done and almost none of it
counted: 3,000 queries/s offered, 167 answered.

A gateway now lets 192 searches out at once, and the rest wait before they have cost anything. A
queue that has stood for 50 ms is served newest first, so that those answered are still fast, and a
search is refused, retryably, after a second. We preferred waiting to refusing at once because a
20 ms hiccup would otherwise fail a few hundred queries that could have met their deadline.

On six cores of an AMD EPYC virtual machine, 13,000 queries/s offered for 15 s, one run each:

| Rows | Answered a second | CPU a query | The same cluster at 6,000/s | Deletes failed |
|---|---|---|---|---|
| 2.5M | 8,114 | 0.72 ms | 0.63 ms | 0 |
| 4.5M | 10,324 | 0.57 ms | 0.58 ms | 0 |

The writes that go with 13,000 queries/s were all taken, at a p99 of 0.5 to 0.8 s.

## Waking up

With searches down to a few hundred microseconds, futexes and system calls led the gateway's
profile, at 21%. Same machines, 6,000 queries/s, one 15 s run each, in this order on a catalogue
that grew by 200,000 rows a run (which works against the later rows):

| Setting | CPU a query, 1.5M to 2.1M rows | 3.5M to 4.1M rows | Bounded p50 |
|---|---|---|---|
| Six threads a process, links linger 1 ms | 0.774 ms | 0.721 ms | 3 ms |
| Links linger 3 ms | 0.731 | 0.625 | 6 ms |
| Two threads a process | 0.680 | 0.636 | 3 ms |
| Both | 0.631 | 0.581 | 6 ms |

We took both. `tidewater up` now shares the machine's cores out by role. A link lingers longer only
while each wait gathers several messages, so that a lone client in a loop does not pay for it.

## Hedging

A call that is 20 ms late is repeated to the other copies, but only one call in twenty may be, or
hedges would double the load just when every node is busy. That budget alone would be wrong for a
paused node, all of whose calls need repeating. The two cases are told apart by silence: a busy node
is still answering somebody.

The other copies of one node's regions lie on several nodes, so a hedge is a small query of its own.
Its answers are used all together or not at all, which keeps a count exact.
