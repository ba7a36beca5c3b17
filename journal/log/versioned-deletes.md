# Versioned deletes

## The problem

An independent trial fed a collection from a reordered stream, with a version test on every upsert, and found no recipe for deletes that survived these three orders.

1. Upsert version 1, delete, upsert version 3. The relisting was skipped, since any delete on record stopped a conditional insert.
2. Upsert version 5, and then an older delete. The live row went.
3. Delete by `id == 4 and version < 2`, and then version 1 arrives. The removed listing appeared, since the filter had matched nothing.

The second needs only a comparison with the row. The others need the version of a key that has no row, for seven days, at up to 15,000 deletes a second, and without keeping the key.

## Where that version is kept

None of the losing options was built, so the reasons are from reading the code.

| Option | Why not |
|---|---|
| A hidden tombstone row | Seals, compaction and backups would come free. But the key's bytes would outlive the limit on erasure, every read would need a filter, and the feed would show an upsert |
| A hidden second collection, from digest to version | Two logs cannot change atomically, and every rename, drop and restore would need its twin |
| The record of takedowns, which backups already copy | It has no index, and a leader would have to hold 9 billion entries in memory |
| A third tree in the record of last writes | A tree stores a run at every seal to show its gaps, so every collection would pay for it |
| **Two more entries in the tree of deletes** | Chosen |

That tree maps a digest to a time, and a merge keeps the greater. A version with its top bit set merges in the same way, and the greater version is the right one.
So the format, the merges, the gaps, the expiry and the inheritance by a collection's namesake are all as they were. Three places had to learn that such a value is no time.
The sign goes in the digest, so every 64-bit version works. The field's name is hashed into the digest too, so that two fields' versions are never compared.

The second entry has the versioned delete's time. If the key's ordinary entry is later, a delete with no version has followed, and that outranks everything.
Whatever loses the extra entries therefore fails safe: the key stays down.

## The other choices

- **A delete of a key with no row looks up the last delete first.** Otherwise a replayed version 2 would turn a moderator's takedown into one that version 3 undoes.
  The alternative was another digest for versioned deletes, which would have doubled the probes of every lookup. The rows that do exist are deleted first, in a write of their own, so no takedown waits for that lookup.
- **It is a conditional delete, and no edit.** Edits count as inserts for backpressure and ordering. The leader's test of a filter against a newer row keeps a busy key from starving the delete.
- **A tie goes to the delete,** even against `gte`. Otherwise a repeated upsert would undo a delete of its own version.
- **Where deletes are bans, the version is ignored.** Sparing a newer row would make the result depend on the order.
- **A restore or a switch carries the whole record of deletes,** through the new collection's logs. Carrying only the versioned ones would need to know which had been followed by a plain one, and their digests are unrelated.
  Writing runs straight to the store would have left the leaders' tables claiming to be complete.

## What it costs

One client called a local cluster of eight processes on nine cores, with its folders in memory. Each figure is from 500 calls of one key, and the three kinds took turns.

| Delete | Median, ms | p99, ms |
|---|---|---|
| Plain | 1.1, 1.5, 1.1 | 1.9, 3.3, 2.7 |
| Versioned, of a row | 2.4, 2.5, 3.3 | 6.5, 8.5, 9.2 |
| Versioned, of a key with no row | 2.8, 2.2, 2.8 | 7.1, 6.2, 8.2 |

The difference is the Strong read. A million keys with no rows took 2.8 s in calls of 16,384. Their record added 73 MB to a backup, which took 1.8 s.
The restore took 8.9 s, on cores that other work kept saturated. It carries the record twice, from the backup and from the cluster.

A collection with no versioned deletes has no further byte in its logs, snapshots, record, catalog or backups, and no further lookup. A backup and a restore each make one more call, which finds nothing to do.
A versioned upsert that may insert sends 6 more bytes for each shard, and probes four more digests for a key whose delete it finds in the record.
In memory an attempt is 48 bytes larger, and a change 24. These are counts from the code, and were not timed.

## What failed, and wrong guesses

- The first draft would have let a replayed upsert replace a row that had expired, or was in another partition, since the leader found an older versioned delete for that "missing" key. Only keys with no row at all are looked up now.
- Carried times from a clock that was ahead were first lowered to one and two ticks before their log entry. Two entries of one key can be in different log entries, and then came out equal, which reads as "still versioned". A test caught it. Such a delete now loses its version.
- Every test passed with records small enough to stay in memory. A trial with a million deletes found that a gateway has no folder for larger ones until something makes it.
- The lowest integer first stood for "never deleted". The shard's model test drew it as a version.

## What was run

- `TestShuffledEventsEndAsOrderedOnesDo`, on 20 seeds in both layouts of gateways. Eight consumers deliver shuffled and repeated events, with uneven keys, through kills of one node and of all stream nodes,
  a compaction, a restore under another name, and a switch to an empty collection with more shards. The rows are compared with the ordered stream's after each step.
- `test_versioned_deletes.py`, 20 times: the three orders and every order of three events through REST and pymilvus, the refusals, a change of model, a drop, and a restore in another cluster.
- A model of one shard that forgets its tables, and is dropped and made anew. The simulator's `TestVersionedDeletes` catches both planted bugs, but has no durable record.

## What is still open

- The promise check and the fuzzer send no versioned deletes. [An independent review](../reviews/review-of-the-feed-and-roles.md) found two faults where names move.
- A backup or a switch copies the record whole each time. At the full rate of deletes that is hundreds of gigabytes, and a switch does not resume the copy if its call times out.
- Deletes that a forced recovery, a lost run or the last moments of a restore replay have no versions. The record of takedowns would have to hold them.
- A restore gets no versions from related collections other than the one that was backed up.
- One call has one version, so a consumer makes a call for each delete.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Versioned deletes

A key with no row has the version of its last delete, which is infinite if that was given none. The [guide](../../docs/guide/event-streams.md) has the rules.

1. The [gateway](../../internal/api/ops/delete_versioned.go) reads the keys at Strong. It sends one conditional delete for the rows that are older, and one for the keys that have none. It reads again the keys that those skip.
2. The [leader](../../internal/role/stream/shard/versions.go) logs a version with each key. For a key that had no row, that is the higher of the call's and the last delete's.
3. An edit that may insert finds that version in a table of the replica, or else in the [record of last writes](../../internal/storage/lastwrite/versions.go), where it expires with the delete.
4. A restore or a switch of names [carries](../../internal/storage/lastwrite/carry.go) the record to the new collection through its logs. The catalog notes which collections need that.

## Rare cases

These details were moved here from [the guide](../../docs/guide/event-streams.md), where they buried its recipe. They describe cluster version 38.

- A key's versions must never fall, and its upserts and deletes must name the same field. To an upsert that names another, the delete had no version.
- A delete may list up to 16,384 keys, which share its version. It takes no other filter, no partition and no `if_unchanged_since`. Its count is that of the rows that it removed.
- A delete is [hidden and acknowledged](../../docs/guarantees.md) as any other is. It first reads its rows at Strong, so it needs the query nodes. It is never challenged, and ignores a retry ID.

They are kept beside the [record of last writes](../../docs/operations.md), by a digest of the key, and take 32 more bytes for each delete. They hold no key, so erasure is unaffected.

| After | The new collection knows of the deletes |
|---|---|
| A drop, and a new collection of the same name | All of them |
| A restore | In the backup, in the collection's newest backup, and in the cluster's record of it. With `--replay-until`, only those in the backup |
| A switch of an alias, or a rename or a new alias that takes another collection's name, even a dropped one's | Up to the start of that call. If the old collection [forwards its takedowns](../../docs/guide/aliases.md#change-the-embedding-model), all of them |

So after a restore, replay the stream from the time of the backup, or earlier. For this, a backup of a collection that has had a versioned delete has its whole record of deletes, and a switch copies that record.
**A collection that has had no versioned delete passes on none of its deletes** in those two cases, so a replay would list its takedowns again. Send one when you create it, for a key that is not in use.

A delete loses its version in these cases, and its key then needs a plain upsert to be listed again.

- A restore or a switch applied it while that was running.
- A forced recovery recovered it, or its part of the record was lost.
- The old collection's clock was so far ahead that the delete seemed to follow the restore or the switch.
