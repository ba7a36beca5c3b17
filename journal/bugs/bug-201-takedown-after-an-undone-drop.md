# Bug 201: a restore undid a takedown made in a collection whose drop a rollback had undone

State: fixed

Found by: an independent tester of the recent changes.

## How it showed

A copy of `c` was dropped, and `c` was backed up. The store was rolled back, so the copy was live again, and a row was taken down there. A restore of that backup **had the row**, and gave no warning of it.
The same happened if `c` itself was dropped, restored under its own name and backed up, and a rollback then brought back the first `c`.

The tester also found the opposite error. `c` was dropped, a key was deleted in its copy, and the copy was backed up. A rollback brought `c` back and lost the copy. A restore of a later backup of `c` left out that key's new row.

## Cause

Backups and restores note a dropped collection's position as `hlc.Max`, meaning that it can have no later deletes. They went on believing that after a rollback had undone the drop.
So a restore passed over that collection's deletes, the next backup did not copy them, and every later restore inherited the note.

## Fix

A drop now [records its time](../../internal/storage/catalog/created.go) in the catalog, and each such note says which drop it means. [The note holds](../../internal/api/backup/backup.go) only while the collection's drop is that one.
The times are compared for equality, so without a rollback no clock matters, and a restore does what it did before. If the collection is live, or has been dropped at another time, the note reaches only to the time of its drop.
For a collection that the cluster does not know, the backup that saw it last stands in for the catalog.

| What took a drop to be final | After the drop is undone |
|---|---|
| A backup's position for a related collection | Later deletes are replayed, and the next backup copies them |
| A restored collection's note of what it reflects | The same, and the next restore does not inherit the note |
| The interval that a backup's copy of the deletes covers | It ends at the drop, so it hides no later gap |
| The positions and checkpoints in a backup's copy of the writes | Such a write overrules only the deletes from before the drop |
| A delete's position in the backed-up collection, which it took for dropped | It is disregarded, so a row that was written after the rollback can be kept |
| The order of two backups, of which one saw the other's collection dropped | The drop's time shows that it is the earlier, so a lost copy's old deletes remove no rows ([bug 192](bug-192-forgotten-copy-removed-live-rows.md)) |

A restored collection's note of its namesakes needed no change. It is read only from the catalog, and a rollback that undoes a drop also removes every collection that was restored after it.

A drop by an older program has no time. It counts as undone if the collection is live or its drop has a time, and the note then reaches to the backup's time or the restore's opening.

### Limits

- As after any rollback, the clocks' error must be less than the time that the rollback took.
- If older programs made both the drop that was undone and the next one, nothing tells the two apart.
- In another cluster, times decide whether a backup that lists a collection as live came after an older program's drop. If a clock was wrong by more than the time between the two backups, some deletes from before the drop may count.
- A drop by an older program does not order two backups, so what bug 192 says under Cost still applies there.
- A delete's position in an ancestor of the backed-up collection is still believed. Under the name of the collection that deleted the key, a row that was written again in that ancestor may still be left out.

## Tests

The four tests in [test_undone_drops.py](../../test/regression/test_undone_drops.py), which fail at b67bba4. `TestANoteOfADropHoldsOnlyWhileThatDropDoes`, `TestAnotherClusterLearnsOfAnUndoneDropFromTheBackups`,
`TestAWriteThatFollowedAnUndoneDropOverrulesNoLaterTakedown` and `TestADeleteThatFollowedAnUndoneDropDoesNotFollowLaterWrites`.

## Cost

A collection that is being dropped gains a note. Manifests, a restored collection's origin and the operators' API gain optional fields, and no version changes.
If the one version of the catalog that has a drop's time is lost or damaged, the drop cannot be shown to be the same. A restore of an earlier backup then reads that collection's record, and needs consent if it has expired.
