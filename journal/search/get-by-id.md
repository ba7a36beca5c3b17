# Get by ID

## The problem

Sealed rows are placed by vector, so a key says nothing of where its row is. A get, or any read whose
filter lists keys, asked every region: 24 calls on a cluster of 36 query nodes, and hundreds on one of 600.
The cure had to find every row that exists, be cheap for keys that do not, cost the standard workload nothing,
and add no memory to query nodes, which have none to spare.

What makes it hard is that a row's region does not last. Every compaction gives a region a new ID, a split
halves it, and eviction sends about half a row next door for each one loaded.

## The options

| Option | Verdict |
|---|---|
| The stream nodes remember each key's cell | Stale after the first compaction, and a database on the write path whether or not anybody reads by key. Not built. |
| An LSM tree of keys in the object store | Compacted along with the regions, for every collection. A get waits for the store, and old collections need converting. Not built. |
| A stable hint, such as a coarse position | Spares the updates, but only says where to look first. An absent key, or a filter that the row fails, still needs an exact answer. Not built. |
| A table divided among the query nodes | Each region's keys go to every node, so messages grow with machines times machines. Not built. |
| A Bloom filter for each region, bit-sliced, on every gateway | Measured as a structure (0e33fa7, since removed). It lost. |
| A table of hash to region, whole on every gateway | Measured in a cluster. It saves a call, and its memory does not scale. |
| **The same table, divided among the gateways** | Kept. |

The structures alone, on a machine with a load average of about 50, from
`go test ./internal/cluster/serving/keydir -run '^$' -bench Table -args -rows 4000000000 -held 6`:

| | Rows | On one gateway | A lookup | An insertion | Wrong regions a key |
|---|---|---|---|---|---|
| Sliced filters | 307M | 998 MB | 21 µs | 560 ns, on every gateway | 0.03 |
| | 1,000M | 3,195 MB | 115 µs | 750 ns | 0.09 |
| Table, 4 gateways | 307M | 697 MB | 1.3 µs | 190 ns, on two gateways | 0.02 |
| Table, 21 gateways | 4,000M | 1,636 MB | 1.7 µs | 230 ns | 0.03 |

I expected filters to be much the smaller. But to pick one region of 25,000 a filter needs 26 bits a key, and an
entry that simply names the region takes 32. The filters were flattered, too: all their regions were of one size.

## How it works

A key's hash puts it in one of 64 partitions, and each partition has two holders, by rendezvous hashing of the live
gateways. An entry is 14 bits of hash and an 18-bit slot, which stands for a region. A bucket is an unsorted list of
a few hundred entries. A region that has gone is swept out in the background, once an eighth have.

**The source is the query nodes' memory**, so there is no new file, nothing on the write path, and any collection can
gain a directory. A loaded region only ever appends rows. For each view a holder asks each query node for the hashes past
a bookmark, which is a row number in one loaded copy. If that copy is reloaded or moved, or fails for a second, the region
is read again from the start under a new slot. Dead rows are sent too. A view that was prepared early can have rows below
the end of a published one that hides them, and a bookmark that skipped those would lose them for good.

**A holder answers for exactly the view asked, or refuses**, as query nodes do. Regions that it has not yet read up to
that view are named for every key, so a slow node costs calls and never a row. The answer is thus complete, and an absent key
needs no query node at all. If no holder can tell, the read asks every region, as before.

A holder hears of a view when everybody does, so for a moment it cannot answer for the newest. Waiting would have put a stall
in every seal. But the view before gives the same answer, with a little more of it from the mirrors. So a gateway that has had
reads by key keeps each view for one more second, and tries up to three.

**It is lazy.** A holder starts after one question for each million rows, and stops ten minutes after the last. When the
gateways change, or the collection has grown two to four times, a new table is built beside the old, which answers meanwhile.

## In a cluster

    TIDEWATER_SEAL=10000,2s tidewater up --dir /tmp/c --gateways 6 --query 36 --meta 1
    tidewater bench --cluster /tmp/c --rows 2000000 --dim 32 --shards 2 --soak --rate 400 --duration 10m &
    go run ./test/getbench -cluster /tmp/c -rows 2000000 -rate 300 -keys 1

That is 300 to 360 regions, under searches, inserts, deletes and compaction. All 48 processes shared eight cores of a machine
whose load average was 40 to 110, so trust the counts more than the times. Each cell is one run of 15 s, at a011ac6. For "every
region" the directory was switched off, and for "whole" `copies` was raised.

| | Every region | Whole on each gateway | **Divided** |
|---|---|---|---|
| One key: calls to query nodes, and to gateways | 24.2, 0 | 0.96, 0.01 | 0.95, 0.66 |
| p50 and p99, ms | 2.6, 10 | 1.5, 7.0 | 1.7, 7.5 |
| An absent key: calls | 24.3, 0 | 0.03, 0.02 | 0.03, 0.69 |
| p50 and p99 | 2.5, 15 | 1.4, 9.2 | 1.5, 5.6 |
| Ten keys: calls | 24.6, 0 | 7.0, 0.02 | 6.9, 2.3 |
| p50 and p99 | 2.7, 13 | 2.4, 45 | 2.7, 19 |
| Cores busy in the cluster, with one key a get | 3.1 | 2.4 | 2.4 |
| 1,000 absent keys a second, no churn: p50 and p99 | 26, 205 | 0.9, 2.1 | 1.1, 3.5 |
| Bytes a row, all gateways together | 0 | 27 to 33 | 10 to 12 |

Up to a seventh of the keys drawn had been deleted, and those swept since cost no call. At 1,000 present keys a second, asking every region
overloaded the cores and a call failed. An earlier run of the divided table, on a busier machine, had p99 of 21, 5.7 and 11 ms.

Once warm, no get fell back on every region. Nor did any with a query node paused for 6 s (1.18 calls a get, p99 10 ms), or a gateway
(1.03, and 23 ms). From cold, a quarter to a half of the first three seconds' gets did.

With no gets, 30 s of profile from 6 gateways and 12 query nodes had no sample in any of this code. A search pays one test of its filter and
one small allocation. Keeping a directory current took 0.6% of the gateways' CPU, and 1.4% of the query nodes'.

## Checks

A seeded test runs the directory against query nodes that fail, restart and number their rows differently. `TestGets` in `test/model` gets three
keys at a time, through four gateways, while regions split and move and nodes are killed. The older model test's gets name up to 50 keys, and so most regions,
which would hide a miss. The fault suite's gets now go this way too. A planted bug, answering from another view's edition, was caught by `TestGets`
and by `handoff-races` within seconds. Eighteen scenarios passed, each at its first run, and `storm-everywhere` again with the race detector.
The simulator has its own model of a gateway's reads, and does not run this code.

## What is left

- No cluster with gets has had more than 2M rows or 36 query nodes, and string keys were tested but not timed. By arithmetic, 4 billion rows on 24
  gateways take about 2 GB on each, up to twice that on the unluckiest, and twice again during a rebuild, which would take a minute or two.
- Until a cold directory is built, gets ask everybody. A large cluster that is restarted under a heavy load of gets would feel that.
- A key that is often replaced, with vectors far apart, has a dead row in several regions until they are compacted. Its gets ask them all.
- Every node that is asked receives the whole list of keys, not only its own.

## As built at cluster version 38

[The design page](../../docs/design/fan-out.md) has the outline. These are its details and special cases.

### Reads by key

Rows are placed by vector, so a key does not say which region has it. A get, or any read whose filter lists keys, first [locates](../../internal/cluster/serving/locate.go) them.
The read replicas divide among them a [directory](../../internal/cluster/serving/keydir/directory.go) from a key's hash to the regions that may hold it.
They [learn](../../internal/cluster/serving/keydir/tracks.go) it from the query nodes, view by view, and only for collections that are read by key. Until it can answer for the view, the read asks every region.
