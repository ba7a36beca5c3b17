# Partitions as a hidden field

## The problem

Milvus's users write to named partitions, search some of them, and drop them. In Milvus a partition is a set of segments. Here rows are sharded by key and placed by vector, and dropping must be a takedown.

## Where a partition lives

| Option | Verdict |
|---|---|
| A collection for each | A drop is cheap and already safe. But an idle shard costs 0.3% of a core for each replica, a search of all fans out 1,024 times, and a key could be live twice, so a takedown by key could miss |
| Regions for each | Small partitions make small regions, and the planner, routing and recall would all need to know |
| **A hidden, indexed Int64** | Chosen. A search of a partition is an indexed filter, so its speed and recall are those already measured |

Only the last was built. The field is appended when the first partition is created, with zero as its backfill, so other collections pay nothing and no row is rewritten.
An ID is the time of creation in microseconds. A counter would save seven bytes a row, but an export from one collection would then load silently into another's unrelated partitions.

A partition key needs no hidden field. An index on the key is finer than any hash of it.

## Dropping

| Option | Verdict |
|---|---|
| Hide the ID for ever, and let compaction drop the rows | Every later search is filtered, and restores and retries would need a second record of takedowns |
| Delete by filter, and then remove the name | Rows go one page at a time, and an insert can land behind the scan |
| **Hide, fence, delete, and stop hiding** | Chosen |

The deletes are ordinary, so the record of takedowns, the guard against retries and erasure needed no change. The price is time in proportion to the rows.

The hard case is an insert whose gateway found the partition and then stalled. Once the catalog stops hiding the ID, that row would show, in no partition. Having the writer clean up fails if it dies, and waiting rests on clocks.
So a write to a named partition carries its definition's epoch, and a leader that knows a later one refuses it. The fence comes before the scan, so every such row is either scanned or refused.

Any change raises the epoch, and a tenant's new partition must not fail the others' writes. The gateway therefore checks again and resends under the same name, which the shards that applied their parts recognise.

A key is unique in its collection, where Milvus allows it once in each partition. That follows from the promise that no result lists a key twice.

## Rare cases

These details were moved here from [the guide](../../docs/guide/partitions.md), where they buried its recipe. They describe cluster version 38.

| A write that names no partition | Puts the row |
|---|---|
| Upsert, or the Go client's `Insert` | Where the key's live row is, or else in `_default`. In a collection with partitions it reads the keys first, so it needs the query nodes. Name the partition to spare that read |
| Insert | In `_default`. So does an upsert below cluster version 36 |

A delete that names a partition is a delete by filter: it needs the query nodes, and leaves the key alone if it is elsewhere. So **name no partition in a takedown**.
If it tests nothing but keys, and one of them is in `_default` instead, it deletes the others and then fails, since an insert may have moved that row by accident.

### Dropping a partition

A drop is a takedown. It need not be released first.

1. The partition's name goes, the logs stop taking its rows, and every gateway hides them.
2. The rows are deleted, as by a filter. The call returns when that is done, so give a large drop a long timeout. Meanwhile the collection's reads are all Strong.

Once the call has succeeded, its rows are deleted rows in every way: no read that [promise 6](../../docs/guarantees.md) binds returns them, no retry or restore brings them back, and compaction erases them.
They are not [banned](../../docs/guide/bans.md), even if the collection's deletes are. An insert that races the drop is either refused or deleted with the rest.

If the outcome is unknown, call again to be sure. The cluster also finishes a drop that has begun by itself. A new partition of the same name starts empty.

### Backups and exports

Both keep each row's partition. An export can be imported as a new collection, or into the one that it came from while that has its partitions.
A collection that has never had partitions takes all the rows into `_default`. Any other refuses the first batch with a row of a partition that it lacks.
