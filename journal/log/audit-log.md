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
