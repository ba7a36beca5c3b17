# Where the growing rows are searched

## The problem

Every query must see the rows above the frontier: two or three seconds of inserts, which at
25,000 queries a second is over 100,000 rows. The first design searched them where they are
born. Each query sent a second call to a replica of every shard, which scanned its growing
segment flat.

The first run of the whole cluster (1M rows, 1,500 queries/s, a busy machine) showed the price.
The stream nodes took 0.68 ms of CPU a query, more than the query nodes' 0.59, and that with only
3,600 inserts a second. The backlog grows with the load, so a flat scan's total cost grows with
the *square* of the load. Every query also depended on a stream node, so a paused leader touched
bounded queries, which have no business noticing it.

## The options

1. **Flat scan on the stream nodes** (27ad398).
2. **Cell tags on the stream nodes.** Not built. It mends the scan but keeps a call for each shard,
   and that call must now carry the list of cells as well as the vector.
3. **Flat scan of a mirror in each gateway** (1584dd7). The takedown guarantee already sends every
   changed key to every gateway, gaplessly. Sending the row too makes the gateway a non-voting read
   replica of every growing segment, for no new protocol.
4. **The mirror, filed under the sealed side's cells** (b28bcad). The gateway that takes a write
   tags each row with its nearest cell. The tag travels through the log, so the other gateways
   and the index node reuse it. A search reads only the growing rows in the cells it probes anyway.

Option 3 looked wasteful until we counted bytes. At the target, 60,000 rows a second to 16 gateways
is 510 MB/s. Option 2 sends 25,000 queries to 8 shards with about 2 KB each: 420 MB/s, in far more
messages and with replies. (Both are estimates.) The mirror loses with many gateways and wide
vectors: at 768 dimensions it is 2.9 GB/s against 0.9. That is one more reason to run a few large
gateways.

All three that were built ran the standard workload at once, each on its own 6 cores of an AMD EPYC
Milan, with 1M rows and one seed: one 20 s window a rate. Option 1 is f074805 here, which has the same
regions as the other two, and each was given 7e43fde's lower first effort.

| | CPU ms a query at 1,000/s | At 2,500/s | Strong p99 at 2,500/s | Answered of 5,000/s |
|---|---|---|---|---|
| 1. Flat, on stream nodes | 2.86 (stream 0.90) | overloaded: 1,229/s answered | timed out | 409 |
| 3. Flat, in the mirror | 2.55 (stream 0.54) | 2.01 (gateway 1.15) | 321 ms | 2,864 |
| 4. Cell tags | 2.49 (stream 0.55) | 1.85 (gateway 0.89) | 33 ms | 3,893 |

At a light load there is little in it. The gap opens with the rate, as the square law says it must.

We kept 4. Stream nodes still hold growing segments on every replica, to feed and to seal from,
but they answer no queries.

## Tags go stale

A compaction gives a region new cells under a new ID, while rows tagged with the old ones are still
growing. The first idea was to move rows between cells when a view arrives. Then a search on the
previous view could miss a row, or meet it twice. Instead each view has its own filing, built
lazily from that view's frontier, which looks up afresh the few tags that it does not know. It
costs one pass over a fraction of a second's rows, and nothing is ever moved.

## The search waited for memory

With tags, a profile at 3M rows and 5,000 queries/s (6 cores of an AMD EPYC virtual machine) still
put 21% of a gateway here. We had expected distances, and they were a quarter of it. The rest was
cache misses: a Go map from cell to rows, a pointer chase to each row's change, and a lookup to
check that each promising row was still live.

- Chains now hang from a plain array, and all are walked abreast so that their misses overlap.
- Vectors are prefetched four ahead.
- The sealed side is asked first. A sealed list that was cut short at distance d means that nothing
  beyond d can be merged, so almost no growing row needs its liveness checked.

Afterwards it was 11% of a gateway at 10M rows and 7,500 queries/s (a different run, so only
roughly comparable), most of it waiting for the vectors themselves.

## What is left

A small collection under heavy writes probes a large share of its cells, and so of its growing
rows, all as float32. Short codes in the mirror would mend that. It matters only while the backlog
is a sizeable part of the whole collection.
