# Bug 1641: a query node at the edge of its disk reloads regions for ever

State: fixed

Found by: a trial at the full load, with 260M rows on 24 query machines.

## How it showed

The four machines whose disks had no room for more vectors were waited for by 26% of the slow bounded reads. Each read 25 to 30 MB/s from the store, and spent 0.7 to 0.9 s of each second on deltas, against 0.17 elsewhere.
On one, the count of regions that lacked vectors went 184, 129, 52, 594. Every answer was right.

## Cause

A node reloaded a region as soon as there was room for that one's vectors. Every compaction freed some room, and the next seal used it up, so that all regions lacked vectors again.
Each reload also looked up every key of the 100 deltas since its checkpoint, which was nine tenths of its cost. Nothing paced it.

## Fix

Vectors are [fetched again](../../internal/role/query/sealed/vectorcache.go) only once there is room for those of every region, and a sixteenth more. The regions with the newest checkpoints go first.
While the node is being searched, a reload is paced like a compaction's output, and a rest follows each that regains vectors.

In a later trial, eight more machines had made room, and 22 of 32 nodes regained about five regions a minute, with no flapping. That still took 5.6% of their processor time, since the rest was at most 10 s.
It now grows with the searches served, up to a minute. That last change was not measured.

## Tests

`TestANodeAtTheEdgeOfItsDiskReloadsNothing`.
