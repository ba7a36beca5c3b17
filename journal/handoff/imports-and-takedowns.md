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

A batch is named by the running checksum, its size and `--as-of`. The name chooses the shard, which records it as a call.
A leader skips an ID that it cannot check, and the call would then be on record without those rows. So it skips such a batch whole and records nothing.

Keys hashed from the rows would be exact for each row, at any age. They were rejected on paper: 4 billion of them would collide about once in 63 bits, and they would exhaust the counter of a collection made from an export.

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
- With auto IDs, a file that has grown adds the rows of its former last batch again.
