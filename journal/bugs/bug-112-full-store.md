# Bug 112: a full store never drains, though every row has been deleted

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

The store was a folder on a disk of its own. A client inserted until it was refused, and then deleted every row. The store stayed full, and inserts stayed refused.
It broke P68 of [the promises](../../test/promises/promises.md).

## Cause

Inserts were taken until the logs were full, long after the store was. The logs are sealed in order, so the deletes waited behind rows for which there was no room.
Besides, the space that is kept for deletes was closed to a large seal of deletes and to the compaction of an empty region.

After the first fix, the bucket's test still failed in about one run of six. A trace of the bucket's requests showed why. When a seal fails, the planner cancels the attempts
at later seals, and deletes their files. But cancelling does not stop a put that is under way, so the file could arrive after its deletion. In both traced failures
two such seal files, of 3.3 MB each, held the bucket over its quota. Only a new view could condemn them, and there was no room for its record.
The test's bucket lets concurrent puts overshoot the quota, which makes that likelier. It was left so, since real quotas do too.

## Fix

- A stream node [refuses inserts](../../internal/role/stream/space.go) that a folder store could not take beside what is already unsealed. Deletes then find room, whichever rows they remove.
- That cannot cover a bucket with a quota. So while sealing fails, the planner [asks](../../internal/role/stream/shard/backlog.go) what the whole backlog comes to without its deleted rows, and seals it at once if that fits one seal.
- The files of failed seals and compactions are deleted at once, since the store may have no room for the view that would condemn them.
  After three failures in a row the planner also [gives up](../../internal/role/coordinator/planner/space.go) the compactions that wait for a seal, and starts no more until one succeeds.
- While seals or views fail, the planner [deletes those files again](../../internal/role/coordinator/planner/collect.go) every 2 s, and the seal files of published views too. It remembers the names of its last 4,096 such attempts.
  No view can name any of them, and none is deleted from a store that was rolled back. A new coordinator does not know the names, so what its predecessor left still waits for a view.
- Files that record little but deletes, and the compaction of a region that is all but empty, may use the last of the reserve.

If a bucket is at its quota, or another program has filled the folder, the deletes must include the rows that are not yet sealed. A store that cannot take even a small file needs space or a drop.

## Tests

`TestInsertsNeedRoomInAStoreOnAnotherDisk`, `TestNetBytesLeaveOutRowsThatWereDeleted`, `TestEmptiedRegionsAreDroppedFromAStoreThatIsNearlyFull`,
`test_deletes_free_a_full_store` and `test_deletes_free_a_bucket_that_has_reached_its_quota`. The last failed twice on the way, when failed seals' and then failed compactions' files left no room for a view.
`TestSealsThatKeepFailingLeaveNoFilesAndHoldBackCompactions` holds that part.
`TestFilesThatArriveAfterTheirDiscardGoWithoutAView` and `TestAPublishedViewsSealFilesGoWithoutAnotherView` hold the repeated deletion.
With it the bucket's test passed 20 times of 20, and a copy that traced the requests 17 of 17. In those the deletes were sealed within 2.5 s and the bucket drained within 12 s, where 30 s are allowed for each.
Narrow rows remain, as [bug 156](bug-156-full-bucket-of-narrow-rows.md).

## Cost

Inserts are refused earlier: when a folder store reaches its reserve, and not when the logs are full. The question about a shard's backlog and its answer each gain a field.
While sealing fails, each such question reads up to one seal's worth of keys. A failed job costs a listing of the collection's files, as does every 2 s in which seals fail, and an outage of the store loses the compactions that had finished. None of this was measured.

## Review

See [the review of damage and full disks](../reviews/review-of-damage-and-full-disks.md).

A second independent review examined the repeated deletion, and found one fault. It deleted published views' seal files from a snapshot that had taken the store's place.
No program reads those files again, but they may be all that the snapshot has of some rows, and [bug 116](bug-116-store-rolled-back.md) requires that nothing be collected there.
The deletion now first looks for the newest view, which costs three small reads whenever there is something to delete: `TestNoPublishedSealIsDiscardedFromAStoreThatWasRolledBack`.

It found no way to delete a file that a view or unfinished work needs. Each attempt's name has 64 random bits, so no other coordinator and no attempt after a revert uses it again.
It checked that at every step of the planner's random tests, which pause coordinators and leave publications in doubt. It also built a server that deletes every 100 ms, whether or not writes fail.
That passed the fault scenarios `handoff-races` and `random-short`, and the real-process tests of bugs 99, 100, 143 and 150, once each.
