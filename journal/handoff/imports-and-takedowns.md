# A file never overrules a takedown

## The problem

Export, delete a row, import: the row was back, with the exit status 0 ([bug 1020](../bugs/bug-1020-import-of-an-earlier-export-revives-rows.md)).
The [earlier design](restarted-imports.md) honoured only the deletes since an import's first run, and so had to guess whether a run was a restart. Bugs 860, 897, 925 to 928 and 986 were wrong guesses, in both directions.
The question was the wrong one. What matters is when the data was read, which only its owner or an export knows.

## The rule

A row is left out if its key's last change is a takedown later than `--as-of`, or than the export. With neither, every remembered takedown counts.
The command names those rows and exits with 3. A repeat is then safe, so the record of runs, its witnesses and the times in `--skip` are gone.

## Who decides

| Option | Why not, or why |
|---|---|
| The command reads the record of takedowns, and a guard covers the rest | A prototype passed the two cases that it was tried on. It cannot see a relisting, needs the store, and holds every delete: 15,000 a second are 9 billion in a week, and it stops at 50 million. Kept for clusters below version 36 |
| The gateway reads the keys, and writes conditionally | A missing row does not say why it is missing |
| **The shard's leader, as it stamps the batch** | Chosen. Its tables and its record of last writes already have each key's last delete and write |

The leader lacked only the cause of a delete.

- In memory it keeps the times of the purges and truncates. A write has one cause, so that is 8 bytes a write, and the tombstones did not grow.
- In the record such a delete has a second entry, under a digest with one bit flipped. Flipping the only entry would save 16 bytes a key, but ca3a802a would then miss the delete, and every lookup would need two probes.
- A record that cannot be read makes the batch wait. One that has lost deletes refuses it. One that has lost only writes leaves the key down, and named.

Leaders know nothing of a name's earlier holders, except a dropped one whose record they inherit. The command reads those takedowns once, and again if the collection gains a name.
It writes such a key only if it has a row now. Reading the history for every import was the first plan, but a collection younger than the horizon would then always need the store.

## Auto IDs

At first a batch was named by the running checksum, its size and `--as-of`. The name chooses the shard, which records it as a call.
A leader skips an ID that it cannot check, and the call would then be on record without those rows. So it skips such a batch whole and records nothing.

Keys hashed from the rows would be exact for each row, at any age. They were rejected on paper: 4 billion of them would collide about once in 63 bits, and they would exhaust the counter of a collection made from an export.

A file that had grown added its former last batch again, since that now ended elsewhere ([bug 1321](../bugs/bug-1321-grown-file-repeats-its-last-batch.md)). A name says that all the rows up to some place were added, so a run only needs the last such place.

| Option | Why not, or why |
|---|---|
| A name for each row | A write records one call, so each row would be a write of its own |
| A list of the rows' digests in the store | It would cure changed files too. But it needs the store, its own expiry, and a protocol to keep it in step with the logs |
| Ask about every place in the first new batch | Up to 65,000 dry runs for each import |
| Write a last batch in parts whose sizes are falling powers of two | Built, in "backup, admin: a grown file with auto IDs adds only its new rows (bug 1321)", and since replaced. At most 17 dry runs found the end |

A file in which a row had been changed or removed was still new from that batch on ([bug 1331](../bugs/bug-1331-changed-file-repeats-its-rows.md)).

| Option | Why not, or why |
|---|---|
| Refuse such a file | If its first row has changed, nothing but its other rows shows that it is the same file. A sample of those would miss some files |
| Delete a made-up key for each row, and look for its tombstone | It needs no new format, but every reader of deletes would have to tell those from takedowns |
| **A write records a name for each of its rows** | Chosen. The row and its name are in one log entry, and the record of last writes already expires, mends and serves such digests |

A name hashes the collection, `--as-of`, the row's values by field, and the number of equal rows before it. It chooses the row's shard.
The command asks which names are new, and sends only those rows. The leader checks again as it stamps them, so imports may overlap.
Names stay out of the table of calls, which they would flood, so each write looks in the record. A gap there stops the import.
They have 62 bits, so among 300 million rows the chance is about 1% that one is wrongly counted as a repeat. A batch's name is still asked for, to find what was added below version 37.

Names make such an import slower. 200,000 rows of 128 dimensions went from Parquet into two shards, with the builds alternating on four shared cores, so the seconds are rough.

| Build | Seconds | Processor seconds of logs and gateway | Of the command |
|---|---|---|---|
| Names of batches | 8.6, 8.3, 6.4 | 4.8, 4.8, 4.0 | 1.3, 1.2, 1.1 |
| Names of rows | 12.3, 9.0, 21.9 | 6.7, 5.0, 6.9 | 2.4, 2.0, 2.2 |

A repeat exits with 3, although nothing may be missing. After a truncate its rows are gone, and the shard cannot tell which of them had been taken down first.

## Cost

500,000 rows of 128 dimensions went from Parquet into one shard, with the builds alternating on a machine whose load was over 100. So only the processor time means much.
In the second pair of columns, a delete of 240,000 keys had emptied the leader's tables, so every batch needed the record.

| Build | Seconds | Processor seconds of logs and gateways | Seconds, with the record | Processor seconds |
|---|---|---|---|---|
| ca3a802a | 23.4, 13.0, 26.2 | 14.9, 14.3, 15.3 | 17.0, 15.0, 26.8 | 14.8, 14.7, 16.0 |
| With the rule | 10.1, 14.1, 11.6 | 13.7, 12.7, 14.0 | 16.9, 12.8, 15.3 | 15.5, 13.9, 14.7 |

The command no longer asks for deletes before each batch, or reads the files once more for their checksum. A plain write pays a few comparisons.

For users, a feed that lists deleted keys again, or that clears its rows by a filter, must give `--as-of`. Without it, such a feed undid every takedown since its data was read.

## What remains

- Only bans are remembered past the horizon. An older export needs consent, but a file with no time cannot be known to be old.
- A filter takes down the rows that it finds. It does not bind a row that is imported later.
- These are left out and named although they need not be: a key that was relisted only in an earlier holder, and one that a release up to ca3a802a purged or truncated within the horizon.
- With auto IDs, a row that has been changed is a new row. A file with a mended row has the same bytes as one in which a new row took its place.

## Rare cases

These details were moved here from [the guide](../../docs/guide/import.md), where they buried its recipe. They describe cluster version 38.

- If the collection is altered meanwhile, later rows follow its new definition. If its name passes to another collection, the import stops.

- A takedown is a delete by key or by filter, or the drop of a partition. A filter takes down only the rows that it found. Expiry and truncates never count, and a banned key is always left out.
- A key that has been listed again since its takedown is written.
- Takedowns count too in the collections that have had this one's name or aliases, and in the one that it was restored from. Such a key is written only if it has been listed again in this one.
  If a name has moved, the command holds up to 50 million of them in memory.
- Only bans are remembered past the horizon. An older export is refused under its own name until you give its time with `--as-of`, and then the command warns.
- An import goes on without the object store, unless it needs records that only the store has. It then waits for a minute, and fails. If the store has lost some of them, only data from after the loss is taken.

With auto IDs, a row is known by its values. An import leaves out and counts each row that was added within the horizon under the same `--as-of` (or none), whatever has become of that row.
So a file may be appended to, cut, reordered or mended. A row that you have changed is a new one, even if it was taken down, and equal rows count apart. Give another `--as-of` to add all the rows anew, as after a truncate.
The command needs about 40 bytes of memory for each such row.
A restore or a bulk import keeps no such record. Within the horizon of either, an import needs a later `--as-of`, and files without the rows that the collection has had.

Below cluster version 37, rows with auto IDs are known only as whole batches of an unchanged file. Below 36, an import needs the object store, leaves out relisted keys too, and adds rows with auto IDs anew.

- If an import stops, it says which `--skip` resumes it. That number holds a checksum of the rows already done, so later rows may be mended or
