# The query node

A query node must answer at exactly the view asked, while it loads the next, which may never be published. It must do so in about
220 bytes a row, and on one core without loading spoiling the searches. `internal/role/query/sealed` is the loaded form of regions, with no
goroutines of its own; `internal/role/query` follows views and runs the workers.

All timings here come from a shared 32-core machine whose load average was between 20 and 75. They are single runs. Trust the large
differences only.

## Rows are appended; views are bitmaps

A region's rows only grow: codes in the cells, keys and attributes in columns, originals in a local file. A view of the region is a
bitmap of its live rows, copied when a delta first touches it (6 KB for 50,000 rows). One mechanism then covers three needs. A deleted row has
its bit cleared. A row that is loaded but not yet visible has no bit in older views. A row added for a view that was abandoned has a bit in none, and waits for compaction.
A bitmap of *dead* rows with a row count for each view was the plan, but an abandoned section leaves a hole in the middle, which a count cannot describe.

Rival views can share a number, a frontier and region IDs, so none of those identifies anything. A region is known by its base file. Its versions up to the
published frontier are *settled*, since that history has no rivals. A later one is *tentative*, and is built upon only by a view that lists the very delta file that made it.

A slow node may find that the deltas it lacks have been merged with some that it has. Reloading its regions would be simple, but would give the
most work to the node least able to do it. Instead it kills only by changes later than its own frontier, and skips the section's rows that it still has live.

A Prepare reports the regions that are ready after half a second, without waiting for the rest, and new regions are loaded and caught up on other goroutines.
Otherwise, when one owner of a region has died and the other is loading its share of the dead node's regions, every seal would wait for that load.

## One key index

Each changed key must be looked for in every region. One table for all of a collection's regions on the node makes that one probe. An entry is 8 bytes: 24 bits of hash, the
region's slot and the row. It holds no key, which is compared in the region's column, and the hash bits let it be resized without visiting any region. It is 256 tables,
kept between 62% and 85% full, so that a resize is short. The same index serves Get, and turns a request's excluded keys into cleared bits.

## Choosing cells: the baseline

In the baseline (`d776977`; removed in `ddd8801`) a region was one shard's rows and the node chose cells in each. These are the cells a region that had to
be probed to reach 96% of the true ten nearest, before any loss from codes (600 queries, half of them skewed, static synthetic data):

| Rows | Regions | Cells a region | Probed a region | Probed in all |
|---|---|---|---|---|
| 1M | 1 | 3,920 | 80 | 80 |
| 1M | 4 | 977 | 38 | 152 |
| 1M | 16 | 245 | 20 | 320 |
| 1M | 100 | 40 | 8 | 800 |
| 10M | 10 | 3,920 | 46 | 460 |
| 10M | 40 | 977 | 22 | 880 |
| 10M | 400 | 98 | 9 | 3,600 |

The first guess, 4·cells^0.36 whatever the collection's size, would have probed about twice too many at 10M rows. The fit was 1 + 1.22·(rows/1M)^-0.235·√cells. Under churn at 10M rows it
gave a recall of only 0.9501, and the default was raised a little. The last column grows as the square root of the number of regions, which is the case for placing rows by vector.
Now the gateway names the cells, and the node keeps no routing table.

## What it costs

One node on one core; 4M rows of 128 dimensions in about 100 regions; an open-loop client in another process, 2,000 searches a second of 120 cells each.

- A search took 260 to 380 µs of the process's CPU, depending on the run. About 70% of that is the search itself, and 13% system calls.
  The read allocates nothing, which a test pins; with the network and decoding there are 3 allocations.
- After 150 deltas of 5,000 rows each it took the same as before them: 259 µs both times, in one run.
- Loading took 1.5 to 2.1 µs a row in most runs and 3.5 in the worst: a third encoding, a quarter reading and writing files, a sixth the key index.
- A delta took 2.6 to 2.9 µs a row added, with its deletes.
- Searches read 0.025 originals each from disk, for rows that their codes cannot score to 1%. It was 0.07 in a whole cluster under `tidewater bench`, which also searches for rows' own vectors.

## Making way on one core

Long work (loading, deltas, exact search) is cut into slices. The question was what to do between them. Latency of searches in ms, p50 / p99; alone they took 1.9 / 7 to 11:

| Between slices | With 5 deltas a second | With an exact search | With regions loading |
|---|---|---|---|
| 2 ms, then `runtime.Gosched` | 3.9 / 31 | 13.4 / 32 | 16.0 / 48 |
| 2 ms, then sleep 20 µs | 2.0 / 21 | 13.5 / 21 | 14.5 / 42 |
| 2 ms, then sleep 1 ms | 2.2 / 18 | 4.1 / 12 | 6.5 / 20 |
| 1 ms, then sleep 1 ms | 2.0 / 10 | 3.2 / 9 | 4.2 / 22 |

These four ran at raised priority. Two runs at ordinary priority, sharing their core with other work, were worse: 2.7 / 31, 6.3 / 13 and 11.7 / 44 for the third
line, and 2.0 / 13, 3.9 / 15 and 12.0 / 46 for the final code.

Go's scheduler polls the network only when nothing is runnable, or every 10 ms, so Gosched was expected to fail. The wrong guess was that any sleep at all would do. The likely
reason is that 20 µs is over before the scheduler gets as far as polling. The last line was kept, with a slice of 1 ms for each core, and no pauses on a node that has seen no search for two seconds.

Politeness has a price under overload: each pause then lasts as long as the searches care to run, and a node that starves its deltas holds up the handoff for everybody. So a
slice grows to half the length of the pause before it, up to five times its usual length. At 8,000 searches a second, beyond what the core could do, a delta took 111 ms with that and 325 ms without; 33% and 25% of the searches were refused.

Every read starts on a quick worker, and moves to the patient ones only on proving long: a scan, too many cells or keys, or a 257th read from disk. Deciding up front would miss the
search that meets a cluster of near-duplicates.

## Memory, and where it misses

Codes, keys and the key index come to 186 bytes a stored row at 4M rows: about 166 for codes, 8 for the key and 11 for the index. Nearly all of it is mapped outside the Go heap, because the
collector's headroom would double it. The process's resident size was 210 bytes a row. It rose to 230 after 150 deltas in two seconds, probably because the grace period then held over a hundred views.

In a whole cluster at 2M live rows, with as many deletes as inserts, the same count moved between 193 and 230 bytes a *live* row as dead rows built up to 15% and compaction removed them. Resident size was 275 to 297.
The gap of about 150 MB did not grow with the rows stored: 70 to 100 MB of Go heap, and the rest presumably the program and free pages in the codes' slabs, left by the bulk load. So the target of 220 is
missed at 2M rows a node, and at any size it needs compaction to keep dead rows under about 10%. [Memory a live row](memory.md) tells what was done about it.

## The local disk

Originals are a cache: the folder is emptied at start and nothing is synced, so an old disk cannot matter. Each row carries a CRC seeded with its number and a salt for the file, so zeros or a
misplaced row fail too. A bad read makes the region refuse everything until it has been loaded afresh. Originals are written before anything else of a section is added, so a full disk leaves the
region as it was, still serving older views, and a retry adds nothing twice.

## Bugs, and the tests

The model test plays coordinator to a real node over sockets: seals, compactions, merged deltas, moves, preloads, rivals, and views that the node hears of late or never. Every mode of
read is compared with a map, at the newest view and at old ones. Five planted bugs each failed all six seeds: not skipping repeated rows of a merged delta, ignoring a change's time, building on a rival's
version, settling an unpublished version, and writing to a shared bitmap.

It found one real bug. The node assumed that codes made for L2 would serve IP, since the two share their cells, and the first IP search panicked. A region now records the metric of its codes. When a
collection's metric is set after a load, the region is searched exactly while a second copy is encoded, and then replaced.
