# One rule for restores, which never orders two histories

## The problem

Nine open bugs came from one design: 149, 217, 218, 246, 247, 248, 254, 264 and 266. An independent review added [270](../bugs/bug-270-failed-read-after-a-rollback.md).
A restore decided whether a row was newer than a delete in another collection from times, reusable IDs and log positions. A rollback falsifies all three, and two clusters share none.
Each fix had added another inference, and each inference had a failure of its own.

Two more faults needed no rollback. After a staging copy was emptied, a restore of production succeeded with 0 of 20 rows.
And the plan kept every key in a map, which would take at least 160 GB for four billion rows.

## The rule

A row is held if its key has a delete that is not *applied* in the backed-up collection's history, and either the backup did not *know* of it,
or it was made under the target's name while the backup is from another name or cluster. No write overrules such a delete.
Held rows are counted, listed and releasable, so being unsure now costs an operator's decision, and no longer a row or a takedown.

The review proposed that rule. What remained to choose was how a backup records the two sets.

## Options

| Option | Why not, or why |
|---|---|
| Positions: every delete up to a time | This is what failed. After a rollback is undone, an older delete is not in the backup's history |
| Positions less the longest quiet intervals, as for bug 247 | It relies on clocks, and on the rollback being among the 256 longest pauses |
| A running hash of each shard's deletes, and chain heads in the manifest, as the review proposed | It needs new state in the log's snapshots, a new file format, an answer for unsealed deletes and forced recoveries, and merges that keep every head that a backup may name |
| A random ID for each run of a sealer, and a version vector | A snapshot of a running machine forks a run, and a delete that is sealed twice gets two IDs |
| **The deletes themselves, but only those whose keys the backup has** | Chosen |

Only the last was built. The others were rejected on paper.

A delete matters to a restore only if the backup has a row with its key. Such deletes are few: relisted keys, and keys that only a copy deleted.
So a backup runs the same join as a restore, and stores each match with its two flags, in 26 bytes. A delete is identified by its key, time and collection, and its time is compared only for equality.
Logs, seals and the record's files do not change, and the record can be merged freely. Every failure is on the safe side: what a backup cannot read is not known, and so is held.

A restore stores its own matches in the collection's folder. That is the list of held rows, and it is how the collection's later backups inherit what was applied.
It has digests only, so the limit on erasure still holds, and the backup supplies the keys.

Times still decide which gaps need consent, as before. Collections did not get random IDs: a mistaken identity no longer decides a row.

## What it costs

- Each backup and restore reads every related delete in the cluster and the place. At 15,000 deletes a second, a week is about 150 GB, beside 12 TB of rows at 768 dimensions. Those figures are computed. The old code already read the collection's whole record.
- A row that was deleted under the target's name, and listed again elsewhere, now needs a release.
- A restore of rows that came through another cluster needs consent until that cluster is retired. Bugs 217 and 244 had asked for opposite things here, and only the operator knows which applies.

Deletes no longer wait up to 200 ms for related collections, and an original no longer records its writes because it has a copy.

These are three runs each of `restore --dry-run`, with integer keys, two dimensions and no deletes, on five cores of a busy machine, with the place in memory.
The builds did not alternate, so the times show only that sorting on disk is not much slower. Nothing larger was run.

| Rows | ef1d3e8: peak MiB | Seconds | Now: peak MiB | Seconds |
|--:|--:|--:|--:|--:|
| 2 million | 311 to 327 | 2.6 to 2.9 | 283 to 300 | 2.2 to 2.3 |
| 8 million | 1,139 to 1,214 | 11.1 to 12.7 | 351 to 355 | 7.9 to 8.5 |

## How it was checked

`TestRandomHistoriesHoldEveryRowThatTheModelHolds` plays 200 histories of two clusters, half with rollbacks in both directions, through the real backup and plan.
Beside it runs a model that keeps both sets whole, which is what perfect hash chains would give. In 2,525 restores the model held 3,024 rows. The real code held every one of them, and 57 more.
Only 4 of those were in histories with no rollback. The real rule is stricter on purpose in one way: it holds a row whose takedown a rollback lost, even in a restore in place.

Of 88 regression cases that back up or restore, 87 passed in the last run. In the other, a paused gateway died of [a hangup](../testing/leads.md) when the shell that had started the run ended. It passed in the foreground.
The promise checker's `rollbacks` drill, with seed 1 and nine faults after it, found nothing broken.

## Wrong guesses

- **The first run of that test agreed with the model exactly.** It never added new backups to its pool, so every restore used the first one. The perfect score was the clue.
- **Matches alone do not give "applied".** A key that was deleted before a failover is in no list, since the backup lacks it. If it is listed again afterwards, the failback would hold it.
  So a delete also counts as applied if the collection's restore read past it in the cluster's own record, or if the parent's backups had copied it.
- **Copying "the deletes since the previous backup" is a position too.** After a rollback is undone, the lost takedowns are older than that backup, and would never reach the place. A manifest now has a sum of hashes for each hour, and the next backup copies the hours that differ.
- **A partitioned hash join was the first plan.** But a restore catches up in rounds that must take a second or two, and each would have read every key. A sorted table with a sparse index serves both the large join and those lookups.
- **The gateway cannot add to the list as it opens the collection,** since the opening must work while the store takes no writes (bug 140). The command reads those last deletes again instead.
- **A release that checked each batch on the gateway would be quadratic,** since each batch adds to the record that the next must read. The command follows the target's changes once, and its writes are conditional.

## The exit status

Status 3 means that rows are held only for deletes under neither the backup's name nor the target's. Refusing such a restore was considered, but an outage is the wrong time to sort a test's deletes from takedowns, and a release can follow.
A delete under the target's own name gives a warning and status 0, since those clients have already seen that row go.

## Bans

Bans are kept by name, and the first plan was to merge the ledger of every related name into the target's. Two stories, thought through before it was built, ruled that out.

- A name such as `staging` serves the drills of several collections, and its ledger gathers all their bans. A restore of one would then ban, for good, the keys of another. So a ban records the root of the collection in which it was made, and only those of the backup's root are taken from a third name.
- A lift in a test copy has the ID of the real ban, and would lift it in production. So a third name gives only its bans in force, and no lifts.

A staging copy whose deletes are bans is the emptied copy again. Those bans count, since a ban is final, but the restore exits with 3.
