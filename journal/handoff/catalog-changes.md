# Drops and other catalog changes

## The problem

The catalog is in the object store, and every node polls it. A drop published a new catalog, asked
each gateway and stream node to read it, and slept for 2 s if one did not answer. Nothing stopped a
node that had not read it. Outside tests on real processes showed two results:

- When a gateway and two replicas could not read the store, they carried on as a working copy of the
  dropped collection. The gateway showed its rows, and acknowledged writes that were meant for a new
  collection of the same name. Those writes were lost.
- When every read of the store took 2 s, a Strong query after the drop returned a row.

The other changes had the same hole without even the sleep. After `create_index` changed the metric,
a gateway with the old catalog gave scores in the old one. After a release it went on answering.

**Why the tests missed it.** The sleep was reasoned from the bound on snapshots: a gateway that is cut
off has no snapshot younger than 2 s. That is true only if it is cut off from the logs, and the logs
did not know of the drop. The fault suite created and dropped collections, but judged only one that
was never changed. The simulator had one collection with one definition.

## The design

Each collection has an **epoch**, a counter of the changes that clients can observe. The catalog
publishes it first, and then each shard commits it to its log, which we call a
[fence](../../internal/role/stream/shard/fence.go). The leader answers a fence as it answers a delete: when every lease
holder has applied the entry or has lost its lease. Every feed and every reply from a leader carries the
log's epoch. A gateway that has been told of a later epoch than its definition's reads the catalog
again, and refuses calls for that collection until it has. A search or query compares the two after it
has its snapshot, and starts again by itself if a change overtook it.

A drop is the highest epoch. A log that has it refuses every write, and a gateway that hears of it
stops following the collection. The [steps](../../internal/role/gateway/catalog.go) are:

1. Fence the present epoch, which changes nothing. If a shard has no majority, the drop is refused here.
2. Mark the collection in the catalog. From now on the drop cannot be undone.
3. Fence the drop. Each leader then writes its unsealed deletes to the record of takedowns.
4. Remove the collection from the catalog, which frees its name and its files, and acknowledge.

If the gateway dies after step 2, each leader commits the epoch by itself once it reads the catalog,
and the [coordinator](../../internal/role/coordinator/drops.go) does steps 3 and 4. So does another drop, or a
create of the same name. The collection is listed until step 4. Otherwise a caller whose drop had timed out
could take `has_collection` returning false as proof that the rows were down, when they might not be.

| Change or call | What keeps a stale gateway from being wrong |
|---|---|
| Create | A name that is not in memory is always looked up in the store. An earlier collection of that name is fenced first |
| Create or drop an index, load, release | A fence |
| Reserving auto IDs | Nothing is needed: the reservation is a compare-and-swap in the store, and no other gateway uses the block |
| Drain, or replacing a replica | Nothing is needed: no answer depends on them |
| Describe, has, load state, describe index | Answered from memory only under a lease and at the logs' epoch. Otherwise from the store, or refused |
| List | Read from the store, or refused. It used to fall back on the last catalog seen, which can lack a collection |

A catalog write that fails is reported as "outcome unknown", and so is a fence that fails after it. We
also found that a write in doubt was reported as "refused: not found" if its collection was dropped
meanwhile. It now stays unknown.

## Options that we did not take

These were reasoned through and not built, so they have no numbers.

- *A lease on the catalog*, with a drop waiting for it to run out. Gateways would stop answering for
  every collection whenever the store was down for longer than the lease.
- *The logs first, and then the catalog.* A drop that died in between would leave a collection that is
  closed on some shards, with no record that anybody could find and finish.
- *The whole definition in the log.* A gateway could then follow a change without the store. But it needs
  the store for views anyway, and the catalog and the logs would be two sources of one truth.
- *Sending the fence as a write through the gateway's follower.* The coordinator has no follower, and a
  collection whose follower keeps failing is just the one that an operator wants to drop.
- *Fencing only a change of metric.* Then `describe_index` could be stale, and each new property would
  need a decision. One rule for every visible change is easier to keep.

## What it costs

A collection whose shard has lost its majority can no longer be dropped, or have its indexes changed,
until the shard is back or has been recovered by force. We chose that knowingly. Replicas that we cannot
reach may be serving a gateway that we cannot reach, so such a drop could not be called a takedown.

In return the record of takedowns is complete before a collection leaves the catalog. That replaced the
earlier mechanism, in which each replica read its own log files after a drop and a restore asked them all
whether they had finished.

Reads at Eventually, or with a bound above the default, need no lease. A gateway that is cut off from both the
logs and the store can still show dropped rows at those levels, as it can deleted rows.

## How it is tested now

The simulator's `TestDrops` changes the definition about twice a second under its storms and stutters, and then
drops the collection. No node is ever given the new catalog. After every message it checks that no gateway would
answer from an epoch older than a confirmed one, and that no write applies after a drop. 1,500 seeds passed. Each of
four planted bugs (confirming at commit, no epoch in the feed, answering after a drop, writing after a drop) was
caught by one of the first few seeds. The catalog's own steps are not simulated. [Tests on real
processes](../../test/model/catalog_test.go) kill the gateway between them, and take away the store or a majority.

Two existing tests relied on the hole. One dropped a collection with all its replicas dead, and now expects a refusal.
The other created an index through a gateway that was cut off from the logs, and now creates the collection without one.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### Dropping or changing a collection

A drop, a change of index, a load and a release are committed in the log of every shard, so they need the object
store and a majority of each shard. One replica of each shard with access to the store is enough. A drop that finds a shard stalled is refused, and changes nothing. Bring the
replicas back, or use `tidewater force-recover`, and drop it again.

A shard whose replicas keep [panicking](panics.md) can be dropped if a majority of their nodes is running. The drop stops the replicas for good, and reads the last takedowns from their files.
If it cannot read those, the coordinator shows `drop_stuck`. To give them up, stop those nodes, remove the shard's folder from each, start them, and run `force-recover --accept-data-loss`.

If the outcome is unknown, repeat the call. A drop that has begun also finishes by itself. Until it has, the collection is still listed,
gateways that know of the drop refuse its reads and writes, and the coordinator's status shows `drop_stuck`. A gateway that
cannot read the new catalog refuses calls for that collection, and its status shows `catalog_stale`.
