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
