# Bug 149: a restore leaves out a relisted row if its order after the takedown could not be recorded

State: fixed by [the restore rule](../handoff/restore-rule.md). Nothing can order the two changes, so the row is held, named and listed, and `--release` writes it. The test now requires all of that. The rest of this file describes the design that the rule replaced.

Found by: the independent [review of the gaps in restores](../reviews/review-of-the-gaps-in-restores.md).

## How it showed

A key was deleted in a copy, and then written to the original. A new backup of the original, restored under the copy's name, lacked the row. It took one of these faults, within a second of the delete:

1. The store took no writes, and the gateway that took the write died before it did again.
2. One shard of the copy was stalled, and the delete was made in another.
3. The copy was stalled, and the gateway that took the write had started during the stall.

## Cause

Only a checkpoint in the store ordered the two ([bug 141](bug-141-write-just-after-a-takedown.md)). It was stored apart from the changes that it ordered, and had one position for all the copy's shards.

## Fix

All three cases are fixed. Every change to a collection that has relatives now carries their positions in its own log entry. The seal copies them to the record of deletes or of writes,
and backups copy those. Gateways take no more checkpoints, though a restore still reads the old ones. A restore keeps the row if either change shows the order:

- **The write saw the delete.** A write carries how far the gateway's mirror of the key's shard had got. If that covers the delete, the delete was committed before the write was sent. This fixes cases 1 and 2.
- **The delete did not see the write.** A delete first takes a barrier in each relative, which covers every write acknowledged there. A later write was not acknowledged when the delete was
  sent, so it is concurrent with the delete or follows it, and may be ordered after it. This fixes case 3. An earlier version of this entry called that case impossible, because it looked only at what the write could know.

Neither rule uses a clock, and a missing position can only leave a row out.

A fourth case turned up meanwhile. If the backup was made while the copy was stalled, the copy's unsealed deletes counted as later than the backup, and removed newer rows with no warning, under any name.
The same two rules now judge every delete whose position in the backed-up collection is before the backup's time.

### What remains, and why

The order is unknown only if the delete's gateway got no barrier from the original within 200 ms, **and** the write's gateway could not reach the copy and had seen neither the delete nor a view that has it.
The delete then wins. The restore now **lists the keys** of such rows in its warning, whatever the clocks say. Only if the write's gateway had not yet learnt that the copy exists do clocks decide whether the key is listed. The backup still has them, and a restore under another name keeps them.

No protocol can order that case and still take both changes. Split the cluster into side A, with gateway GA and a majority of the original's replicas, and side B, with gateway GB and a majority of the copy's.
No message passes between the sides, directly or through the store or etcd, until step 3.

| Step | History 1 | History 2 |
|---|---|---|
| 1 | GB takes `delete(copy, k)`, and acknowledges it | GA takes `upsert(original, k)`, and acknowledges it |
| 2 | GA takes `upsert(original, k)`, and acknowledges it | GB takes `delete(copy, k)`, and acknowledges it |
| 3 | The sides rejoin, the original is backed up, and that is restored under the copy's name | The same |
| Right result | `k` is present | `k` is absent |

The client sends step 2 only after step 1 is acknowledged, and the calls carry nothing from each other. Choose the clocks' offsets so that each side sees its call at the same local time in both histories.
Every node then receives the same messages at the same readings of its clocks in both, so it has the same state, and the restore gives the same result. That result is wrong in one of them.
So one of three things must go: writes to a healthy collection while a relative is out of reach, takedowns likewise, or independence from clocks, where an error would undo a takedown. Leaving the row out and naming it does the least harm.

A barrier when the copy resumes does not help. It covers the delete in both histories, and so would undo the takedown in history 2. Nor does the start of the copy's next term, since its leader need not change.
A restore could refuse instead of warning, but the operator could then only give the same consent, and can already see the keys with `--dry-run`.

## Tests

These are marked with bug 141, so that CI requires them:

- Case 1: `test_restore_keeps_a_row_written_after_its_takedown_though_the_store_was_down_and_the_gateways_died`, and `test_restore_keeps_a_row_written_after_a_takedown_that_could_not_reach_the_original`, in which only the write has a position.
- Case 2: `test_restore_keeps_a_row_written_after_its_takedown_while_another_shard_of_the_namesake_is_stalled`.
- Case 3: `test_restore_keeps_a_row_written_while_the_namesake_that_deleted_it_is_stalled`, in whose case `gateway restarts` only the delete has one.
- The fourth case: `test_restore_keeps_a_row_written_after_its_takedown_though_the_backup_was_made_while_the_namesake_was_stalled`.
- The remainder: `test_restore_names_the_rows_whose_order_nobody_could_know_and_undoes_no_takedown`.

`TestAWriteAndADeleteAreOrderedByTheirPositionsAndNotByTheirTimes` and `TestAStalledShardOfARelativeHoldsBackOnlyItsOwnPosition` check the rules.
`test_restore_keeps_a_row_written_after_its_takedown_though_neither_collection_could_reach_the_other` is expected to fail.

## Cost

A collection that no restore links to another pays one byte for each change in messages, and nothing in its log or in the store. For the others:

- A delete waits for a barrier in each live relative. In one run of 1,000 single-key deletes each way, on a local cluster with three cores, the median rose from 5.1 to 6.8 ms, and the slowest took 18 ms.
  When a relative stalls, changes wait 200 ms for it, until the first has given up. Writes used to wait up to 1.5 s.
- A change takes about 10 more bytes for each live relative, in the log and in the records.
- Log entries with positions have version 3, and records with them version 2. Older programs cannot read either. The protocol's version is 31.
- If a contested delete has no position, a restore reads the whole record of writes and all the backups' copies of it.

## Review

An independent review found four faults on real processes. Each is fixed, and has a test that failed before.

| What happened | Cause and fix | Test |
|---|---|---|
| **A takedown was undone** when a copy was restored under its original's name, with no fault at all | The write and the delete were both in the original. A change does not list its own collection, so the write seemed to follow its drop. Two changes in one log are now ordered by their times | `test_restore_of_a_copy_under_its_originals_name_undoes_no_takedown` |
| **A takedown was undone** after the store had been rolled back | A new copy had an ID that a write in an earlier backup took for a dropped collection's. A backup's positions now count only for the collections that it lists. A delete's current position also overrules any that a write has | `test_restore_undoes_no_takedown_in_a_copy_that_was_made_after_the_store_was_rolled_back` |
| A newer row was left out, with no warning | A restore had repeated an older delete in the open copy, where it looked like a new takedown. Such deletes now carry the position of the delete that they repeat (see the second review) | `test_restore_keeps_a_row_written_before_an_earlier_restore_repeated_its_takedown` |
| A newer row was left out | `force-recover` repeated deletes without their positions. They now keep them, which adds two fields to its messages | `test_restore_keeps_a_row_written_before_force_recover_repeated_its_takedown` |

From reading alone, a delete's position is now also at least its barrier's time, since a forced recovery empties the mirror that it was read from.

These held:

- 600 keys with random writes and deletes, by key and by filter, through both gateways, in an original, a copy and a copy of that. They had three shards, two stream nodes' clocks were 800 ms apart, a third copy was dropped meanwhile, and one write and one delete were large. Two restores had exactly the right rows.
- Of 1,466 deletes in a copy while its original was stalled, none failed, two took over 20 ms, and the slowest took 208 ms.
- A cluster with a copy, checkpoints and backups from aa893e9 gave the right rows after the upgrade.

One from 624ed7e undid no takedown, but left out and listed three newer rows. That program did not mark an original as copied, so its writes are recorded only from its next restore on.
Resent calls, and a gateway that does not yet list a copy, were checked only by reading. A restore keeps the number of shards, so relatives never differ in that.

**The impossibility argument holds.** The two histories differ only in the real-time order of two calls that no message connects, and an operator's restore sees the same state in both.
Its premises are that both calls are taken, that the client passes nothing from one to the other, and that the clocks' error has no bound. It proves less than the code gives up, though.
It covers a split through which nothing passes, whereas the code also gives up on a barrier that takes over 200 ms, and does not use the store or etcd when only those connect the sides. In the expected-to-fail test etcd is reachable throughout.
To order those cases, a takedown would have to wait longer, or depend on another service. That is a choice and not an impossibility, and the rows concerned are listed.

Of the changed tests, the shard's `TestAnUnknownVersionIsRefused` had stopped trying the next version of a snapshot, and now does so again. The others are at least as strict as before.

### The second review

Another independent review attacked those fixes, and asked only whether a takedown can be undone. It found five ways. The first three were shown on real processes, and no longer happen there. The others were found by reading.

| What happened | Cause and fix | Test |
|---|---|---|
| A restore repeated a takedown in the open copy. A standby's later backup, restored under the copy's name, had the row again | The first review's fix passed over a restore's own deletes, and relied on their source. But a source's deletes from before the backup are not read, and its record may be gone, or it may not be related to that backup. Such a delete now always counts. It carries the position of the last delete that it repeats, and only a write that follows that, or the repetition, keeps the row | `TestARestoresOwnDeleteCountsWithoutTheRecordOfItsSource`, and three cases of `TestAWriteAndADeleteAreOrderedByTheirPositionsAndNotByTheirTimes` |
| After a rollback of the store, every takedown in a new copy was undone, with no warning | The copy had the ID of one that the backup had noted as dropped, and so as having no later deletes. A backup's note must now match the name and the time of opening too. A restore's note does not apply to a collection that opened after it | `TestABackupsNoteOfADroppedCopyIsNotAppliedToANewOneWithItsID`, `TestARestoresNoteOfADroppedCopyIsNotAppliedToANewOneWithItsID` |
| A key was taken down and listed again, and a rollback lost the new row. A later backup, when restored, had the row that had been taken down | An earlier backup's copy of the lost write overruled the takedown. Writes that `force-recover` gave up now count only for the backups made before it | `TestAWriteThatWasGivenUpOverrulesNoTakedownInALaterBackup` |
| A rollback made the cluster forget a copy. The deletes that backups had copied from it were passed over once its ID was used again | The two collections were taken for one. They are now kept apart | `TestACopyThatTheClusterHasForgottenKeepsItsDeletesAndLeavesAGap` |
| That copy's deletes since the last backup were lost, and the restore did not say so | Only collections in other clusters had such a gap. A restore of a backup from before the rollback now asks for consent | The same |

Three more guards against reused IDs have no test. The search for writes stops at a collection that is its own ancestor, where it would have gone round for ever. It disregards a copy that opened after
the writes in question, and a backup's checkpoints for a collection which that backup does not list. By reading, a client's own delete of the same key is never mistaken for a restore's, since each log entry has its own positions.

**Cost.** A restore repeats each relative's latest deletes together, with one position. A row that was written between two of them, or to a third collection before the repetition, may therefore be left out of a later restore. Its key is listed if the write is on record.
Finding those keys takes a read of the whole record of writes. No format changed.

**What remains.** A collection that was created after a rollback, with both the ID and the name of one that was lost, was taken for that one. That has since been fixed, as [bug 186](bug-186-new-collection-taken-for-a-lost-one.md).
Two of the guards compare times from before and after the rollback, and so assume that the clocks' error is less than the time that a rollback takes.

### The third review

A third independent review generated histories instead of choosing them. Each is a random sequence of upserts, deletes by key, backups, drops, and restores of any earlier backup under one of three names,
on real processes with no faults. Half may also create unrelated collections under those names. A model of [the documented rules](../../docs/operate/backup-and-restore.md) judges every row of every restore.

**It found no fault in 192 histories with 2,121 restores.** No takedown was undone, no row had the wrong version, and no row was left out without a delete that counts, not even with a warning.

The generator was made harsher as the review went on, and only the last 72 histories, with 830 restores, came from its final form. That has 60 keys, favours chains of copies, and makes backups in several places.
In those, 975 rows were rightly left out for a namesake's delete from before the backup, and 2,904 were rightly kept after one. The earlier forms used one place, and so could not have shown the first review's first fault.
The final form does: on the code from before that fix, seed 110 undoes a takedown, and shrinks to 12 steps. That seed was chosen for having the fault's pattern, as about one in eleven does. Seeds 0 to 7 pass on that code, so a rarer fault could have been missed.

The histories have one shard, no deletes by filter, no expired records, and no call that overlaps another in the same history. So they do not exercise the second review's fixes, which need a fault or a delete during a restore.

`test_random_histories_of_restores_undo_no_takedown_and_lose_no_row` plays seeds 108 to 111, in about 15 s on two cores. `RESTORE_SEEDS=0-47 make regression ONLY=random_histories` plays others.

### The fourth review

A fourth independent review attacked the second review's fixes. It found [bug 191](bug-191-lost-write-overruled-a-takedown.md), which undid a takedown, and [bug 192](bug-192-forgotten-copy-removed-live-rows.md), which left out live rows. These held on real processes:

- The generated histories were played with one or two shards while nodes were killed or paused, or had their store fail, 54 times in all. In 63 histories with 634 restores, 2,806 deletes raced with a restore, and no takedown was undone.
  Seven newer rows were left out and named. Two rows were left out unnamed, but were older than a delete that an earlier restore may have repeated. That harness is not in the repository.
- A copy that was dropped, and whose record has gone as if it had expired, is not taken for a forgotten one, since the catalog's history still lists it. No restore needed consent.
- Backups by 624ed7e and by aa893e9, of an original and of its copy, gave exactly the right rows, both in the upgraded cluster and in a new one.
