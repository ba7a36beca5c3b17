# The benchmark

Every other figure in this journal rests on `tidewater bench`, so the question here was how it could lie, and
how to stop it. It speaks only Milvus's public API, through bare gRPC stubs that never retry. That way it measures
Milvus too ([peers.md](peers.md)), and a failure cannot hide inside a client library.

## The data

Storing 32M vectors to check answers would take 16 GB, so a row is a pure function of the seed and its number. It
took 22 µs to make with plain Go kernels and 8 µs with SIMD, on a busy machine.

We want data at least as hard as SIFT: 48 or more of 4,096 k-means lists probed for a recall@10 of 0.95
on 1M rows. Faiss trained the lists (10 rounds, 100 points a list). For each true neighbour of 2,000 queries we took
the rank of its list among the query's nearest; the 95th percentile of that rank is the probes needed. One seed a line:

| 1M rows | Queries drawn like rows | The benchmark's Zipf queries |
|---|---|---|
| The standard recipe | 57 | 60 |
| The third million, under drift | 74 | 60 |
| `--hard`, first try: 48 latent dimensions, noise 0.1 | 52 | 51 |
| `--hard`: 36 latent dimensions, spread 1.2, noise 0.1 | 125 | 133 |

The first `--hard` was a wrong guess, and came out *easier*. More dimensions make each category harder inside, but
they also pull the categories apart, and k-means likes that. Overlap is what hurts.

**Drift.** The loaded rows come from fixed categories. After that each category gives way to a new one somewhere
else, once per catalogue's worth of inserts and each at its own moment. Moving the centres smoothly would never
empty a neighbourhood or fill an unseen one, and those are what an index finds hard.

**Popular queries** share one of a million Zipf-ranked topics, but a fifth of a query's variance within its category
is its own. The same cells stay hot, and no cache can answer. A catch: the top topic gets 5% of the queries, so its
luck moves the recall of a whole run, and the printed standard error covers only the sampling within one seed.

**Popular IDs.** Deleting Zipf-drawn IDs outright would mostly delete rows that are already gone, which is free. So
every delete hits a live row: a quarter the oldest, a quarter Zipf-popular, and half drawn evenly, so that no segment
is spared. A tenth of the inserted rows replace a Zipf-popular listing, through Upsert. A soak deletes as many
listings as it adds, and runs until three catalogues' worth have been added.

## The load

Calls arrive as a Poisson process and are timed from when they were due, so a stall is charged to every call that
it delayed. A failed call ranks as the 5 s timeout. The generator's own lateness is included in latency and printed
as well; a large figure there means that the machine spoiled the run.

Against a server that does nothing, the generator held 40,000 queries/s and their writes on 8.5 of 10 cores, with a
lateness of 19 ms at p99. That was before the SIMD kernels, when making vectors alone cost about 3 cores, and with
nearly a million wrong answers to record. We have not repeated it since.

## Checking answers

A ledger holds 20 bytes a row: its ID, the row it replaced, and the calls that wrote and ended it. For one query each
write is *owed* (acknowledged early enough for its level, or stamped at or below its snapshot), *impossible* (sent
after the reply), or open. A failed write stays open for ever, and its IDs are left alone. No ID has two writes in
flight, since a call that spans shards returns only its highest timestamp and could not order them.

- Every answer is checked for duplicate, unknown and deleted IDs, length and order. One in 32 has its scores
  recomputed, which also catches a replaced vector that lingers.
- Staleness is judged without the server's clock: a snapshot must reach the highest timestamp that was acknowledged
  before the query was sent (Strong), or 2 s before (Bounded), or the session's token.
- Ordinary queries seldom pass near a row that has just changed. So 2% search for the row last inserted and 1% for
  the row last deleted. They count as load but not towards recall.
- Twice a second an insert is polled at Bounded until it shows. That time includes the query that finds it.

The tests plant nine bugs in a fake server and see each caught, and an exact server must score a recall of exactly 1
while a fifth of its writes report failure.

## Recall

Brute force during the run would compete with the server for memory bandwidth. Instead about 1,000 answers, evenly
spread, are kept, and one pass afterwards regenerates the catalogue and compares each block with all of them. The
truth for a query is drawn from the rows that were surely live for it, plus any open row that it did return. Counting
every open row would punish a server for a write that it had the right not to see.

## What a pass does not show

- `steady` compares the last third of the window with the first, and allows 20% growth. A minute cannot show a leak,
  or a compaction that comes every ten minutes; the soak can.
- `compaction` is met when any segment ID disappears inside the window, however small the segment.
- `replicas` only counts nodes. The API does not tell whether a log was synced.
- Memory is resident size. Files read through the page cache without being mapped are not counted.
- A search reuses one collection, which grows with each step, and inherits any backlog that the step before left
  after the server went quiet. Confirm its result with a fresh run at that rate.
