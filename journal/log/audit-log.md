# The audit log

## Problem

A new user's trial of ef1d3e8 could not prove a takedown afterwards: nothing said who deleted a key, or when. The record that restores use has digests and times, for seven days, and no caller.
The full load deletes 60,000 keys a second, in calls of ten keys that spread over the shards, so most log entries have one key.

An acknowledged takedown must have its record after any crash. Deletes must still work while the object store is down, and keys must still be erased.

## Where a delete is recorded

Only the last option was built. The others fail a requirement, whatever their speed.

| Option | Why not |
|---|---|
| A file on each gateway | Gateways have no disk that matters, and losing one would lose its records |
| The gateway puts a batch in the store, and then acknowledges | Every delete waits for the store, and fails with it. A crash between the commit and the put leaves a delete with no record |
| The gateway puts batches in the background | A crash loses acknowledged records |
| A Raft group for the audit log | A second commit for each delete, and still not atomic with it |
| Add the caller to the record that restores use | It saves a put for each seal. But that record is read whole and in order of time, is copied into backups, and must expire at the horizon |
| **The caller travels in the delete's log entry, and each seal stores it** | Chosen |

The record and the delete are then one entry, and no view is published until the seal has stored it. It also covers every kind of delete at once, since filters, truncates, expiry and restores all end as keys in the log.
It costs about 40 bytes in each log entry that deletes, and one more put for each seal of a shard that had deletes, in parallel with the others. Feeds do not carry it, so read replicas pay nothing.
The price of that is that `force-recover`, which rescues deletes from a read replica, cannot name their callers.

## Finding one key

Ninety days of the full load is 470 billion records, so a look-up cannot read them. A key's shard divides them by 64. Within a file, records are sorted by digest in blocks of 4,096, behind an index, so a file costs two ranged reads.
Seals' files are merged every ten minutes, and again when they reach 16 MB or 1/64 of the retention. That leaves about 6,500 files a shard at the full load, or 8 s at 20 ms a read and 32 at once, by arithmetic. A quiet shard has 64.

Digests have 64 bits, and not the 128 of the record for restores. One look-up among a shard's 7 billion records meets a stranger's with a chance of 4 in 10 billion, and no row depends on it.
That makes a record 13.5 bytes and not 21.5.

## Cost

`BenchmarkLife` takes a shard's deletes through its seals and both merges. In six runs on a busy host, a key took 0.93 to 1.46 µs, which is 6 to 9% of one core at 60,000 keys a second.

One node with every role and 8 shards then took 6,000 deletes of ten keys a second, open loop, for 12 s. It shared four cores with its client, on a busy host, and was near saturation. The builds alternated. No merge falls in so short a run.

| Series | Build | Processor seconds | p99, ms |
|---|---|---|---|
| 1 | Without the log | 20.8, 19.9, 20.1 | 86, 76, 96 |
| 1 | With it, sorting at normal priority | 21.5, 20.7, 21.5 | 104, 147, 353 |
| 2 | Without the log | 21.0, 19.8, 21.0, 20.6 | 94, 77, 81, 86 |
| 2 | With it, sorting at a seal's priority | 21.5, 21.7, 20.5, 21.6 | 165, 140, 171, 105 |
| 3 | Without the log | 20.1, 20.0, 20.7, 20.8 | 91, 95, 129, 92 |
| 3 | Callers in the entries, and nothing stored | 21.4, 21.5, 19.7, 21.0 | 98, 72, 128, 91 |
| 3 | With it, dealing digests into buckets before the sort | 19.2, 20.2, 21.0, 21.2 | 139, 104, 114, 61 |

Over all series it costs about 3% of a load that is nothing but deletes. The tail was the surprise: it was worse in all seven pairs of the first two series, probably because every shard sorts at the same moment of a seal.
The lower priority did not cure that. With the buckets the difference is within the noise, though four runs cannot show that it is gone.

## Actions

A drop is a takedown too, but it goes through the catalog. Putting the caller in the catalog's record would be atomic, but many actions never touch the catalog, and old catalogs are pruned.
So a node stores an intent, acts, and stores the outcome. If the first put fails, the action is refused, which costs little since these actions need the store anyway.
An outcome has no error text, since errors quote keys.

## Rejected credentials

A record for each call would let a stranger fill the store, and so would one for each address. A node counts them in 17 slots and stores those once a minute. In a test, 100,000 calls from as many addresses took under 5 KB, and all were counted.

## When the bytes were erased

Printing the deadline would have been easy, and no proof. The coordinator instead stores a mark after each round of garbage collection that deleted all that it should: the time before which the oldest kept view has no change left in any delta or checkpoint.
A round that a backup's hold cuts short stores none. Nodes' own disks are not observed, so the command says that its time is the store's.

## Retention

Expiry by the wall clock would let one wrong clock delete the whole log. It uses a second instance of the horizon's clock, which counts running time.

## Wrong guesses

- The Go client sends the reason as binary metadata, and the first test read back base64. gRPC's own server decodes that, and ours does not.
- A collection's names were first stored only by seals. A collection that was renamed and then dropped could not be found under its last name, so an action now stores the name too.
- Storing the intent before the handler looked harmless. But the guard against late calls dated a call when its handler began, so a drop that a slow store held up would have seemed new, and could have removed a collection made meanwhile. An action is now dated first. A challenge also gets no second record, since the guard times the SDK's return from it.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### Keys that had no row

A delete or a ban in a collection that never had the key is not a takedown. It is listed as `A call found no row`, in `misses`.
The cluster can tell that only while it has every key that the collection was given: for 25 hours from its creation or restore, and never after a bulk import.
Otherwise a call that named the key is listed with `if the key then had a row`, and `rowUnknown`. So is a drop of the collection, for any key.

### What is recorded

| What | Read with | After a crash |
|---|---|---|
| Each key of a delete by key or by filter, a ban, a truncate, a drop of a partition, expiry, a restore's replay, a switch of a name, a hold for [a name's takedown](../../docs/guide/aliases.md#a-name-keeps-its-takedowns), or a replica that returns after a forced recovery | `tidewater audit` | The record is in the delete's own log entry, so it survives whenever the delete does |
| Each change to a collection, partition, index, alias or database | `tidewater audit-log --since 72h` | It is stored before the action begins, or the action is refused. The outcome may stay `unknown` |
| Drains, recoveries, changes of settings and of the cluster version, backups and exports (`snapshot`), restores, and copies of bans | The same | The same |
| Calls with no valid token, or one of too low a level | `tidewater audit-log --rejected` | Up to a minute of them may be lost |

Each node stores its rejections once a minute: a count for each of 16 callers and calls, and one for all the rest. So a flood adds about 4 KB a minute for each node.
`audit-log --json` includes each action's request, and is `GET /admin/v1/audit-log?since=72h&rejected=false` on any node.

### Backups

Each backup has a whole copy of its collection's deletes and actions, and of those of the earlier holders of its names. It lacks rejections, and actions on the whole cluster.
A restore adds those under the target's name, with the records in that collection's newest backup, which say why rows are held. If it cannot, it warns and goes on.
Records from another cluster name that cluster, and end at its backup.

### Retention and cost

Records are kept for **90 days**. `tidewater audit-log retention 8760h` sets another time. They may stay about 2% longer, and time in which the cluster is stopped does not count.
Bans and lifts are kept for ever, and a backup's copy for as long as the backup.

A deleted key takes 13.5 bytes under `audit/` in the object store and in each backup, and 0.9 to 1.5 µs of processor time to seal and merge (`go test ./internal/storage/audit -bench Life`, on one AMD EPYC core).
At 60,000 keys a second, that is 70 GB a day and 6 to 9% of one core.

A look-up makes two small reads for each day of the retention, or for each million deletes in the key's shard if that is more. It also reads the key in every collection, which wakes idle ones.
Up to 1,024 keys share those reads.
