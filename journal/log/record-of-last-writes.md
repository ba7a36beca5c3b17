# The record of last writes (partly superseded: it now has [a horizon](horizon.md))

A shard's tables of recent writes are bounded, and what they forgot used to leave one low-water mark for the whole shard. Every key then looked as if it
might have been taken down, so honest writes were challenged ([bug 137](../bugs/bug-137-honest-calls-fail-the-challenge.md)). To limit that, a mark counted for only an hour, so an
older retry got through ([bug 138](../bugs/bug-138-retry-older-than-assumed.md)). A new collection had no mark at all ([bug 124](../bugs/bug-124-retry-into-a-new-collection.md)).

## Design

[lastwrite](../../internal/storage/lastwrite/lastwrite.go) keeps the last time of each deleted key, each call's fingerprint and each written key. An entry is 16 bytes: a time, and 62 or 63 bits
of a SHA-256 digest. With a billion entries, about one fresh key in nine billion collides, and that costs a challenge.

- **Writing.** Each seal stores its interval as sorted runs, and a drop stores the unsealed rest. So the log is never trimmed past what the store has. The leader merges
  runs every 20 s, until their number is logarithmic in the entries. Nothing is added to the log or to its snapshot.
- **Reading.** A replica keeps runs of over 1 MB on its disk, and a digest and a checksum for every 256 entries in memory. Unsealed writes are indexed from the growing segment, if the tables have forgotten them.
- **Deciding.** Only the leader consults the record, before it proposes, so replicas stay deterministic. The write [leaves the queue](../../internal/role/stream/shard/lookup.go) while another goroutine reads.
- **Failing.** A record that cannot be read leaves the low-water mark to decide, at any age. A takedown waits for it for under half a second, and an insert for 3 s.
- **Inheriting.** Deletes and calls are filed under the collection's name. Each shard of a later collection merges them into one run, whatever the number of shards was.
  Written keys are not inherited, so loading the same rows again conflicts with nothing.

A delete that is older than the call is likely to be, and whose key has been written again, does not count. Otherwise every update of a row that was
once taken down would be challenged for ever. Such a write makes no row visible, and the record of its call still stops it if it had applied.

## Why it is kept for ever

Nothing that pymilvus or the Go SDK sends bounds a call's age, so any limit would let some retry through, or else suspect every key again.
A filter of fixed size would do the latter as it filled. Only the written keys can go, with their collection.

## What it costs

- **Space that only grows.** Each distinct deleted key, written key, and call with no idempotency key takes 16 bytes in the store. Each replica's disk has a copy of the deletes and calls, and the leader's of the written keys.
  At 2,000 deletes of one key a second, that is 5.5 GB a day for a collection, and 22 MB of memory. [Operations](../../docs/operations.md#the-record-of-last-writes) says how to discard the oldest part.
- **A new number of shards multiplies it.** A digest does not say which shard its key belongs to, so each new shard inherits everything. 20 million deletes took 306 MB in one shard,
  and 2.4 GB once the collection had been dropped and created with eight. It does not multiply again, since a merge keeps one entry for each digest: each shard has at most the name's whole record.
  While it inherits, a replica needs [a few times that](../bugs/bug-179-inheriting-holds-every-copy.md) on its disk. An insert and a delete together took up to 3 s meanwhile.
- **Erasure.** A deleted key's digest used to go after 7 days. This shorter one stays, even after a drop. It confirms a guessed key, as any record that can stop the retry must. A call's digest likewise confirms a guess at its whole content.
- **A timeout no longer spares a pymilvus call.** One that lists a deleted key again, or repeats a call whose rows have changed, is challenged however long ago that was.
- Each seal writes two more objects for each shard. We did not measure throughput.

## What remains

- A new call that does conflict, and cannot answer a challenge, fails. It is byte for byte the retry that must be stopped, so the takedown wins. A retry ID avoids it.
- The record has a gap for what was sealed before this version, for a run that the store has lost or damaged, for the last calls of a collection that was dropped from a full store, and for the past of a collection that was restored from another cluster.
  A later collection of the same name inherits the gap. It is [mended](../bugs/bug-154-retry-across-a-gap.md) as far as other evidence allows.
  The rest is treated as the mark used to be. For an hour after it, or a call's timeout and 15 s, every such call is challenged, except [a first takedown](../bugs/bug-155-relisting-that-cannot-be-challenged.md#the-hour-after-an-upgrade). After that, only a Go retry is checked against it.
- A full store may leave a gap in the written keys, so that deletes can still be sealed. Calls that repeat an older one are then challenged.
- A replica that starts reads its copy again from the store. If it leads before that has ended, as it may with gigabytes, writes are challenged meanwhile.
  So are they if the tables overflow while the store is down, or if the disk has no room for the copy. A takedown is challenged only if the table of calls has overflowed.
- A retry whose row nobody took down does land in a later collection of the same name. It looks exactly like the first load of that collection.

## Review

An independent review found no way to get a retry past the guard. `TestTheGuardAgreesWithOneThatForgetsNothing` compares it with a model, through forgetting, seals, restarts,
drops, outages, and lookups that fail or are overtaken. It agreed on 1,000 seeds, of which CI runs 40, and it caught four planted bugs. The review found and fixed these faults.

- **Failed seals filled the store, which brought back [bug 112](../bugs/bug-112-full-store.md).** Each attempt left two runs, until a bucket had no room even for the seal of the deletes.
  The leader now removes the runs that a longer one replaces every 20 s, and a repeated seal does so at once (`test_failed_seals_leave_room_in_a_bucket_for_deletes`, `TestSealsThatKeepFailingLeaveOneRun`).
- **A merge that did not fit left its parts behind.** It now removes them. Its objects' names have a nonce, so that they cannot be another leader's (`TestAMergeThatDoesNotFitInTheStoreLeavesNoParts`).
- **A drop needed room for all its unsealed calls,** though it may be the only way to free a store. It now leaves them out if it must, and records a gap (`TestADropNeedsNoRoomForItsCalls`).
  Its record for restores may now use a folder's reserve too, which has no test.
- **After a bulk delete during an outage, new takedowns were challenged,** which fails those with `_async=True`. A lookup that cannot read the newest runs now answers
  from those that it has (`TestANewTakedownIsNotChallengedAfterABulkDeleteDuringAnOutage`).
- The documents did not say that a call's digest is also never erased.

Data from 624ed7e and be6a994 opened, and its takedowns were still guarded. Dropping, creating and loading the same rows with `_async=True` works, unless the rows have auto IDs
and any delete followed their load. That load worked at be6a994. It now fails, since it cannot be told from the retry of bug 124, and it works without `_async=True`.

## As built at cluster version 38

[The design page](../../docs/design/retries.md) has the outline. These are its details and special cases.

### What a shard remembers

| Record | Holds | Kept in |
|---|---|---|
| [Recent writes](../../internal/role/stream/shard/recent.go) | Deleted keys, inserted keys and calls, in tables of bounded size | Every replica's memory |
| [Last writes](../../internal/storage/lastwrite/lastwrite.go) | The same, as digests. Each seal adds a sorted run, in which the leader [looks up](../../internal/role/stream/shard/lookup.go) what the tables have forgotten | The object store, with a copy on each replica's disk |
| [Takedowns](../../internal/storage/takedown/takedown.go) | Digests of deleted keys, which keep a [restore](../../docs/operate/backup-and-restore.md) from bringing them back | The object store |

Both stored records cover every interval of the log, even an empty one. A lost file therefore shows as a gap, and is not mistaken for a time without deletes.

### From the operator's manual

To [stop a retry](../../docs/guarantees.md#resent-and-late-calls), each shard keeps 16 bytes for each deleted key and each call until they pass the [horizon](../../docs/operations.md#the-horizon). It keeps a written key for 25 hours,
or to the horizon if the write followed a delete. [Capacity](../performance/capacity-from-earlier-builds.md#the-record-of-last-writes) has the sizes.
Deletes and calls are under `last-writes/` in the object store, and outlive a drop. Written keys are under `logs/`, and outlive a drop for as long as the collection has deletes on record. Each replica keeps a copy of the deletes and calls on its disk, and needs free space of twice its largest run.
A leader copies the written keys too, at 32 MB/s, and frees them two minutes after it loses the lead.
Without room for the copy it logs a warning, and pymilvus writes are challenged whatever their keys. Without room to merge the largest objects, it logs the same and merges only the newer ones.
If a collection is created under an earlier one's name with a different number of shards, **each** new shard gets a copy of the deletes and calls of **all** the old ones, in the store and on its replicas' disks.
When they first start, stream nodes add the last week's deletes of collections that an earlier version dropped, and then store `last-writes/migrated`.
If no readable version of the catalog names such a collection, they wait for a minute, and then give its deletes to every later collection.

An object's name begins with `v1-` and the two timestamps of its interval. A running replica stores again any that go missing, so to free space, shorten the horizon.
