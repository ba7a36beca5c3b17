# Bug 353: at full size, a read replica stalled for up to two seconds at some views

State: fixed

Found by: [the runs at 300M rows](../performance/steady-full-load.md).

## How it showed

With no faults and idle cores, a read replica stalled for 0.3 to 1.9 s every ten seconds or so. Searches waited for the index of growing rows and for snapshots, and leaders revoked the replica's leases. No answer was wrong.

## Cause

Each view has its own index of the growing rows, which takes about 0.35 s to build for half a million. It is meant to be built before any search sees the view.

1. That was done only if the view just before had been searched. A compaction's view often follows a seal's at once, before any search has reached the replica. The second view's first searches then built its index.
2. Stateless gateways turn to a view later than the replica has it. Nothing filed the rows that came meanwhile.
3. Every waiting search woke after each step of 384 rows. Thousands of them took the processors from the feeds, so strong reads and deletes waited too.

Every search also waited 0.1 to 0.3 s while the history of keys was rehashed, whenever the backlog had doubled. And each trim read every dropped key under the lock that the feed needs.

We had suspected the garbage collector's assists. They took under 0.3 s of the 40 to 54 in two replicas' profiles.

## Fix

A view is [filed ahead](../../internal/cluster/readreplica/views.go) if any view that is still held has been searched. Searches of an older view keep the newer ones within 20 ms of the feed, without ever waiting for them.
Waiting searches wake once. A trim does its reading outside the lock, and the history is [resized](../../internal/storage/growing/rebuild.go) while searches use the old one.

The first searches of a replica that has had none still wait while it indexes the whole backlog.

## Tests

`TestTheFirstSearchOfAViewFindsItsRowsFiled` fails for each of the first two causes. `BenchmarkFullLoad` gives one replica the full write rate, 3,600 searches a second and 1.2M cells.
Before the fix its longest search took 549 ms with a local gateway and 943 ms with stateless ones. [A read replica at full size](../performance/replica-at-full-size.md) has each step's gain.

## Cost

While gateways lag, a row is filed in two views, at about 0.8 µs each.
