# Bug 154: an old retry undoes a takedown that is missing from the record of last writes

State: shown impossible

Found by: the work on bug 138.

## How it showed

This is what remains of [bug 138](bug-138-retry-older-than-assumed.md). A row is taken down under a build that kept no [record of last writes](../log/record-of-last-writes.md), and the cluster is upgraded.
Over an hour later pymilvus resends the row's insert, and the row comes back. With a timeout, that timeout and 15 s are enough.
The record also has a gap if the store loses part of it, and after a restore from another cluster.
Two failed puts during a drop were taken for a full store, and left a gap in the calls.

## Cause

A shard did not know which keys were deleted in a gap. It challenged every call for as long as a call is likely to be that old, and then stopped.

## Fix

- **A replica stores a lost run again** from its own copy, at its next refresh. That brings back deletes and calls of any age.
- **Failing that, the gap's deletes are [recovered](../../internal/storage/lastwrite/mend.go)** from the record that restores use, which 624ed7e wrote too. It reaches back a week, and what is
  recovered is kept for ever. A replica does this before it answers from the record. Unsealed writes were already read from the log.
- **A Go client's identifier now has the day of its `Connect`.** That SDK never changes it, so none of its calls is older. A gap stops its retries of inserts, at any age, if it connected before the gap ended.
- **It stops that client's resent delete** if all its keys have a delete on record since the `Connect`, and one may have been written again. Had the call applied in the gap, that would be so.
  A resent first takedown of any key still applies.
- **A collection that was dropped before the upgrade gets a record.** Stream nodes find these [once](../../internal/storage/lastwrite/migrate.go), in the catalog's history, and copy their last week of deletes.
  A later collection of the name inherits those as usual, however much later it is created.
- **A dropped collection's gaps are filled in the background,** since it has no replicas left to do that. Each stream node [looks for them](../../internal/storage/lastwrite/mend.go) in the store 20 s after it starts,
  and within 20 s of each drop, and tries again until it succeeds. The drop itself is unchanged, and waits for none of this.
- **A catalog version that cannot be read does not stop the migration.** Other versions give the names. If none has a collection that had deletes, they are tried for a minute more, and the low-water mark decides meanwhile.
  Its deletes are then recorded with no name, and every later collection inherits them, whatever its name.
- **A drop leaves out its calls** only if the store refuses them three times, then takes the deletes alone, and then refuses them three times more. After a plain outage the drop has stored them, or fails and is repeated.

### What is left

The cluster has no record of deletes from over a week before they were recovered, or from another cluster, and none of a gap's calls.
So a pymilvus retry that is over an hour late can still undo such a takedown. It can also repeat a call from the gap, which brings back an auto-ID row, or erases or overwrites a later write. So can a Go retry of a delete by filter, or of a delete that could not be recovered.

These two histories leave the same data, and send the same request.

1. A key was never used. A client connects and inserts it with `_async=True`. It must apply at this attempt, since there will be no other.
2. The key was inserted and taken down in the gap, and the reply to the insert was lost. Its client connects and resends it. It must not apply.

A gap cannot go on challenging only those callers who will answer, since that [shows only afterwards](bug-155-relisting-that-cannot-be-challenged.md). Nor does anything date a pymilvus call. Its send time is renewed, its schema's timestamp comes from a cache
that is read again, and `MilvusClient` gets a new identifier between two attempts. Challenging every write for ever would stop the retry, and would fail every `_async=True` write and every slow batch in an upgraded collection.
That is [bug 137](bug-137-honest-calls-fail-the-challenge.md), so we did not.

Go's remaining deletes have two such histories too. In one, the delete applied in the gap, its reply was lost, and the row was listed again. In the other, the row was
listed in the gap, and the first attempt at its takedown has just been lost. The client connected before both, and sends the same attempt number. Stopping the first
would stop every resent takedown of that client for as long as it stayed connected, so we let the takedown win.
A pymilvus delete cannot be tested as Go's is, even if its keys were recovered: a new takedown of a relisted key with `_async=True` is the same request, and would fail.

### Review of commit 2040e1f

It removes a merge's parts if the last one fails and the store says that it lacks that one. That is sound: the merge's inputs are removed only after it is whole. If the store does not answer,
the parts stay until a longer merge covers them. The removal assumed that nobody else stores a merged run, which replicas now do, so it is limited to the leader's first attempt.

## Tests

`TestAnOldRetryAcrossAnUpgrade`, `TestDeletesFromBeforeAnUpgradeAreRecoveredAndKept`, `TestTheDeletesOfLostRunsAreRecovered`, `TestAReplicaStoresALostRunAgain`, `TestABriefOutageDuringADropLeavesNoGap`,
`TestNoOutageDuringADropLeavesAGap`, `TestAGoRetryIsDatedByItsClientsConnect`, `TestAnOldGoDeleteAcrossAnUpgrade`,
`TestACollectionThatWasDroppedBeforeTheUpgradePassesOnItsDeletes`, `TestAMigrationThatFailsHoldsUpNoOtherName`,
`TestADropAfterTheMigrationKeepsTheDeletesFromBeforeTheUpgrade`, `TestOnlyADroppedCollectionWithAGapIsMended`, `TestTheMigrationGoesOnWithoutAnUnreadableCatalog` and `TestAGapCountsAtAnyAgeForAClientThatConnectedBeforeIt`.

`TestAnOldRetryAcrossAGapInTheRecord` is the second history, and is expected to fail. `TestAGapInTheRecordCountsWhileACallIsLikelyToBeOlder` is the first.

## Cost

- After an upgrade each replica lists its collection's record for restores once, and pymilvus writes are challenged until it has read it. The time was not measured.
- Nothing says whether a recovered key was listed again within the gap. So its next pymilvus write is challenged, and fails with `_async=True`.
- A Go client's retries of inserts get "outcome unknown" after a gap, until it connects anew on a later day. That includes every client that connected to an earlier build, if the collection has a gap.
- So does its resent takedown of a key that was taken down before and may have been listed again, even if the call is new. Outside a gap that already holds for an identical call.
- Until one stream node has finished the migration, each reads the catalog's history before its first lookup. The time was not measured on a long history.
- Each stream node lists `last-writes/` after it starts and after a drop, at most every 20 s. A replica lists one more folder when it starts. Neither was measured.
- If a dropped collection's name is lost, a pymilvus insert of any key that it deleted is challenged in every later collection. So is every pymilvus insert, until an hour after its last delete.
- Discarding old runs now needs the shard's replicas to be stopped.
- The store has a new kind of run, whose name says that it may lack something up to its own end, and the object `last-writes/migrated`. The messages between nodes changed.

## Review

An [independent review](../reviews/review-of-the-challenge.md) closed the two parts that could be closed: Go's resent deletes, and collections that were dropped before the upgrade. It agrees that the rest cannot be.
A gap's calls were never recorded, and its older deletes have expired, so each pair of histories above leaves the same data and sends the same request.
A second reader of the migration found that it skips a dropped shard which has any run, even if the deletes of its gap were never recovered. That is so if the drop ended before a replica had stored them, as it may within moments of the upgrade.
The migration now fills such gaps (`TestACollectionThatWasDroppedBeforeItsDeletesWereRecovered`). It does not see a drop that ends after it has begun, which is why dropped collections are also mended in the background.

That reader also noted that a catalog version which cannot be read kept the migration from finishing, so that the node's pymilvus inserts were all challenged. A test confirmed it, and showed a worse case:
a collection whose versions were all lost was taken to have had no deletes. Both are fixed.
A further reader checked these two and found no defect. No version of the catalog is ever pruned, so a collection loses its name only after a fault, and its low-water mark is the fixed time of its last delete.
A gap is searched once, since even an empty result is stored. While the store refuses that, each stream node repeats the listing and the search every 20 s, without backing off.
No test checks that a stream node starts the background mending. The review's other changes have had no second reader.
