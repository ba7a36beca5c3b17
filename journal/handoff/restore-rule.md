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

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### Backups

A backup is all of one collection at one timestamp, with its schema, its indexes and its [audit log](../../docs/operate/audit.md#backups), in the folder `COLLECTION/NAME`.
If the collection has had [versioned deletes](../../docs/guide/event-streams.md#where-the-versions-go), it has their record too. Writes go on meanwhile, and different collections get different timestamps. Every file has a checksum, and is read back before the backup counts as made.

To delete a backup, delete its folder. One without a `manifest.json` is left from a failure.
Backups are numbered as they are made, so a wrong clock does not change which is the newest.
If a manifest is damaged, a restore asks for `--backup`, since that one may be the newest.

### Held rows

A restore reads the deletes of every *related* collection, from the cluster and from the backups in the place.
Those are the collection that was backed up, any that backups and restores link to it, any that has had its name, even as an alias, and any that has taken a name or an [alias](../../docs/guide/aliases.md) from it. An import links nothing.
If a copy is restored under the name that its rows were first written to, every collection that has had that name is related too.
Of the other collections that have had the target's name, it reads only [what that name keeps down](../../docs/guide/aliases.md#a-name-keeps-its-takedowns), and nothing of those that were themselves restored.

A row is **held**, and so left out, if its key has a delete that is not in the backed-up collection's own history, and either of these is true:

1. The backup did not know of the delete. That covers every later delete, and any that a rollback or another cluster hid from it.
2. The delete was made in a collection that has had the target's name, and the backup comes from another name or cluster. A collection that the backed-up one had replaced under that name does not count.

A collection's own history has the deletes made under its name in its cluster, and those that its restore applied or, under its name, was told to undo.
A backup knows of the deletes that were in the cluster or the place when it began, except those under its own name that a rollback has lost within the record's lifetime.

| What happened | The row is |
|---|---|
| It was deleted after the backup, in any related collection, even if the key was used again | Held |
| It was deleted and listed again in the collection, before the backup | Restored |
| A copy deleted it before the backup | Restored, unless the target has that copy's name |
| It was deleted under the target's name, and then listed again only in the collection that was backed up | Held, since no write overrules another collection's delete |

Unless a row was deleted since the backup under the backup's own name, the restore prints a `WARNING` that counts it and names the first 100 such keys.
To list or release rows, repeat the restore's command with one of these flags.

    tidewater restore listings /mnt/backups --as NAME --list-held                    # each key, and its deletes
    tidewater restore listings /mnt/backups --as NAME --release 17 --release 42
    tidewater restore listings /mnt/backups --as NAME --release-deleted-in staging

- `--release-deleted-in` releases the rows that are held only for deletes in the named collections. A row that was deleted since the backup, under the backup's own name, can be released only by its key.
- A release skips a key that is banned, or has been written or deleted in the target since the restore, or newly deleted in a related collection that `--release-deleted-in` does not name. It can be repeated safely, and must be if a new ban stops it.
  `--release-deleted-in` may also skip a row for a related copy's delete by filter from before the restore. Release that row by its key.
- It warns of the [gaps](../../docs/operate/backup-and-restore.md#gaps-and-consent) since the restore, and needs consent for those in this cluster's collections.
- It also skips a row that a delete or ban by filter, a truncate, a drop of a partition or its expiry would have removed from the target.
  For that the target keeps those filters. One that tests a field may quote a deleted row, so it is erased after three quarters of the [limit of erasure](../../docs/operations.md#how-long-a-deleted-rows-bytes-stay), or 18 hours by default.
  **Release rows before then.** Later you must give `--accept-missing-takedowns`, and then repeat the deletes by filter that the warning dates.
  Until an upgrade from 9c5d3a5 is finished, such a filter is not kept at all, so a release needs that option at once.
  The filters outlast a drop, and later restores in that cluster hold the rows that they cover as deleted there. Backups do not copy them, so `--release-deleted-in` reports as a gap those that have expired or are in another cluster.
- The list of held rows lasts as long as the collection. It has only digests, so listing and releasing need the backup.
- A release needs the cluster's record of the target's changes, so it is refused once that has expired. Then restore under another name, and release there.
- `--dry-run --list-held` lists what a restore would hold.

If you know beforehand that a copy's deletes were a test's, give `--ignore-deletes-in NAME`. To undo a mistaken delete, give `--replay-until TIME`,
and then repeat the real takedowns made after that time. Neither needs any other consent for deletes.

### Bans

Every backup copies the bans under the names of all related collections to `bans/` in the place. Keep that folder when you delete backups.
A restore gives the new collection these bans, from the cluster and the place, before it loads a row:

- All bans and lifts under the backup's name and the target's.
- The bans that were made in a related collection of another name, and are in force there. A lift that was made only there does not carry over.
  Nor do the later bans of a collection that this one took a name from, unless backups link the two or it has taken a name back.

A row whose key is banned is counted as banned, and not as held. No option brings it back. If all its bans were made in related collections of other names, or came through their aliases, the restore warns and exits with 3.
To get such a row back, lift its ban in the new collection with `tidewater unban`, and then release it.
A restore can lack only the bans that it cannot read: those in a gap that you accept, those that a stalled copy which you ignore has not sealed and,
with `--replay-until`, those that another cluster has neither backed up nor synced.

### Properties

The new collection has the backup's properties, with these later changes if the cluster or a later backup knows of them. The restore prints each.

- `tidewater.deletes_are_bans` is on if it was turned on.
- A TTL that was lengthened or removed stays so, and one that changed its kind or field is removed. A new or shorter one is not taken over. Rows that have expired count as held.
- A collection that is restored under a dropped one's name gets the [takedowns that are forwarded](../../docs/guide/aliases.md) to that one from then on.
  Repeat in a restored successor the deletes that were made while it was gone.
- A restored collection forwards no takedowns, since its successor may be in use by now. The restore warns if the original did. If the change of model is still under way, set `tidewater.forward_takedowns_to` again, and the switch carries over the takedowns made since the restore.
  Without that, no name passes to the successor while it has a row that was taken down under that name.

### Gaps and consent

**A restore refuses unless it can prove that it knows every delete.** It prints a `WARNING` for each gap, with the collection, the interval and the cause.
Close the gap, or give `--accept-missing-takedowns` and then repeat that interval's deletes.

| When | What may come back |
|---|---|
| The backup was made in another cluster, or descends from one, or another cluster has made a related backup since | Rows deleted there after its newest backup in this place |
| Backups are further apart than the record lasts, or one between was deleted | Rows deleted in a gap that has expired from the cluster's record |
| Files under `takedowns/` in the object store are lost or damaged | Rows deleted in those files' intervals, unless a backup copied them |
| The store was rolled back to before a related collection was made | Rows deleted there after the newest backup in this place |
| A related restored collection's filters have been erased, and this restore would load rows that it held | Held rows that its deletes by filter covered |
| A related collection is stalled | Rows deleted or banned since its last seal. Bring its stream nodes back first |
| The place and the cluster have fewer bans than a backup counted for `bans/` | Any banned key |
| A damaged manifest may be that of a related backup from another cluster | Rows deleted in that cluster. Put the manifest back, or delete its folder |
| A [promotion](../../docs/operate/standby.md) or `force-recover --accept-data-loss` has given up writes of a related collection since the backup | Rows deleted between the last time that it printed and the recovery, unless those deletes were repeated. Only a later backup needs no consent |
| The cluster has [forgotten](../../docs/reference/formats.md#the-catalogs-objects) some dropped collections, and the backups in the place do not show that none was related | Rows deleted in those collections. Backups at least once in each horizon prevent this. A restore under another name, or in another cluster, needs them to go back to the collection's creation |

A restore cannot warn of what neither the cluster nor the place knows of: a copy in another cluster with no backup here, or a collection or a delete that a rollback lost before any backup recorded it.
After a rollback, it finds gaps on the assumption that the clocks' error is less than the time that the rollback took.

A restore under a name also holds the rows that [the name has taken down](../../docs/guide/aliases.md#a-name-keeps-its-takedowns) in unrelated collections. For a scratch name that takes different backups, give `--ignore-deletes-in NAME`.

A restore under another name needs the record of every related collection that has had that name, except those in which an earlier restore found no delete.
So a copy that is restored every night needs consent only when the record of one that did have deletes expires, and then once.

### Deletes during a restore

Deletes and bans that are acknowledged during the restore are applied before the collection serves a read, and their rows are counted like any others.
For the last step, which takes a few tens of milliseconds and one reading of all the bans, calls to the new collection wait instead of being refused.
So if a call is told that it "is being restored", no later read shows a row that had been deleted before that call.

The restore ends, for each live related collection, at a timestamp that the command prints. A delete between the opening and that timestamp is applied a moment later,
unless a client has by then written that key to the new collection. From then on the collections are independent, so send takedowns to both while both are in use.
If the copy later takes one of the original's names, by a switch, a rename or `create_alias`, it first holds the rows that [the name has taken down](../../docs/guide/aliases.md#a-name-keeps-its-takedowns) since the restore. They are listed and released like the others.

If reads keep failing with "may still lack the last deletes in its original", `tidewater status` reports `restore_stuck`, and names the collection whose deletes cannot be read.
Bring back its stream nodes, or its files under `takedowns/`, and the restore finishes by itself. If those are gone for good, repeat the restore command. It prints the gaps, and with
`--accept-missing-takedowns` it applies the deletes that it can and lets reads in. The collection keeps the writes that it has taken. Then repeat the deletes that the warnings describe.
Rows that are deleted after the command has died are not listed as held.

### Space

Both commands sort the backup's keys and the related deletes in temporary files under `TMPDIR`.
Allow about 50 bytes a row plus twice its key's length, and 30 bytes for each copy of a delete whose key the backup has. In memory a restore keeps one bit a row, besides fixed buffers.

The cluster's record, under `takedowns/`, takes about 17 bytes a delete. Each seal adds a file for each shard, and the coordinator merges those into one for each hour,
or for each million deletes if that is sooner. With the default horizon, a shard therefore has about 170 merged files and up to 460 recent ones.
A restored collection has a second such record, of the keys written to it.

### Backups from earlier releases

Every earlier release's backups can be restored. They have no list of known deletes, so the log positions in their manifests stand in for it.
A restore of one may therefore hold more rows, or ask for consent more often. It cannot detect every takedown that an undone rollback hid from the backup, so make new backups after an upgrade.
