# A review of the reads that need the object store

I had written none of this code. I read [vectors on disk](../handoff/vectors-on-disk.md), [exact search](../search/exact-search.md), a restore's
opening phase and the growing segment's new indexes, looking for wrong answers and stalls, and tried the ideas on real processes.
I found no wrong answer. I found four ways in which waiting for the store hurt reads, and fixed them.

## Why the earlier tests missed them

Every fault scenario's collection fitted in the vector cache, so none of them ever read a vector from the store. The model tests
that did made the store fail at once, and never made it slow. The store in all tests is a local directory, which answers in
microseconds. `vectors-in-the-store` now runs with no cache, through kills, a move, and a store that is slow or failing.

## What was wrong

**Reads that waited for the store kept their processor slots.** Only a read that began on a quick worker went to the queue for the
store. A query that returns vectors, an exact search or a large search waited in a queue that has one slot for every two cores.
With a store that took 3 s, and 24 such queries running, a filtered count took 20.7 s. With a store that never answered, it was refused.

- *Run all such reads in the store's queue* would let 64 long scans compete for the processors.
- *Queue for the store in the middle of a read* would let a thousand waiting reads each hold megabytes.
- *Give up the slot for the length of each fetch* is what I built. At most 32 reads may do that at once. A read that finds no room
  drops its work and starts again once it has a place, as a read that becomes long already did. The cost is that a read joins the
  back of its queue after each fetch. I did not measure that.

**An approximate search among a few rows fetched every one of them.** A filter that lists keys, or an unindexed filter that leaves at
most 16 rows of a region, had its rows scored from their originals, which used to be on the local disk. It now cost up to a request to the
store for each row, and failed while the store was down. Such rows are now given to the searcher with their refinements, so they
follow the same rule as any other candidate. My first test of the unindexed filter passed without the fix, because a quick worker
never takes that path. My second failed with the fix, because it asked for a recall of 1, which means exact mode.

**A get of many vectors could fail on a quiet cluster.** A read by key counted as quick however many vectors it returned. The gateway gave
it up after 400 ms of silence and tried again with a longer timeout, losing the work each time. With a store that took 600 ms a get
took 1.6 s, and with one that took 3 s it failed. A read of more than 128 vectors is now a slow read, which has minutes. Smaller reads keep the
short timeout, because it is what gets them past a paused node, so they still fail if the store takes seconds.

**The gateway blamed the node for the store.** A quick read that took 40 ms made its node a suspect and lengthened every hedge's delay, and
a real store often takes that long. The read also kept one of the gateway's 192 search slots for up to 500 ms. Now a late read of vectors is not held against its node,
and a late get gives up its slot. My first version applied to every collection, which would have hidden a slow node from clients that always ask for vectors. It
now applies only to collections that outgrow the default cache, where that cost remains. I showed this in a unit test, and did not measure its effect on searches.

## What held

- With no vector cache, and before these fixes, the 11 quick scenarios passed. So did 12 more, on compaction, moves, drains, store faults, iterators and backups.
- I compared scores with float64 for L2, IP and COSINE, at 3, 24, 128 and 768 dimensions, around the origin and far from it. The rows had near-copies, and
  the queries were near them, at spreads from 1 down to 3e-8. No score was out by 1%, or by 0.1% in exact mode. The worst recall of the 24 cases was 0.987.
- An exact search whose nearest rows are deleted after they have set its bound falls back to no bound, and is right. That now has a test.
- No client can make an inner product overflow, since rows and queries with a norm over 1e15 are refused.
- By reading alone, I found no fault in the zone map of keys, the opening phase, or the growing segment's key index and extents.

## What is left

- A fetched vector is identified by a 64-bit hash that is not cryptographic. A client that may write could craft two vectors that a read confuses.
- A search that returns vectors still keeps its gateway slot for up to 500 ms while the store is slow, because that slot is what protects the nodes from overload.
- A failure of the store still makes the gateway suspect the node that reported it.
- `tidewater import` and `tidewater restore` say that a collection "is being restored" in its opening phase too. Only a gateway's refusal implies that deletes are still being followed.
