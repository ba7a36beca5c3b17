# The benchmark

Every other figure in this journal rests on `tidewater bench`, so the question here was how it could lie, and
how to stop it. It speaks only Milvus's public API, through bare gRPC stubs that never retry a refusal. That way it measures
Milvus too ([peers.md](peers.md)), and a failure cannot hide inside a client library.

## The data

Storing 32M vectors to check answers would take 16 GB, so a row is a pure function of the seed and its number. It
took 22 µs to make with plain Go kernels and 8 µs with SIMD, on a busy machine. Most of that was 384 calls to a dot
product. As two matrix products, skipping the hidden units that are off, it takes 1.3 µs (1.7 with AVX2).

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
nearly a million wrong answers to record. Since then, with a ledger of 100M rows and eight addresses, 8,400 queries/s
took 1.0 to 1.7 cores and 20,000 took 3, and loading ran at 1.4M rows/s. Lateness at p99 was 1.2 ms in the quiet
intervals and up to 6 in others, with twice as many busy threads as cores on the machine.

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

That pass cost 12 µs a row for 300 samples: an hour of processor time at 300M rows, with the cluster idle. We
thought of saving the samples and the ledger to score elsewhere, but half an hour's random deletes alone come to
about 12 MB a part. Making it cheap was simpler. Each row and query is projected on to 32 axes, and keeps the length
of what is left. From those comes a distance that is never above the true one, whatever the axes, and a row is
measured in full only if that bound could put it among the ten nearest. A test compares the result with the plain
scan under each metric. With 1,000 samples a row now costs 2.9 µs (3.8 with AVX2), about half of it to make the row.
100M rows took 68 s on eight busy cores.

## A run that cannot be repeated

Before the full-size run we read the rig for whatever would waste it.

**The state** was deleted when a run began and written whole when it ended, so a crash meant loading again. Worse, a
second benchmark started meanwhile found no state and dropped the collection, which happened to us once. Mapping the
ledger to a file would survive a kill, but the kernel would be writing back gigabytes of randomly dirtied pages during
the window. So each write goes in a diary before it is sent, about 90 bytes a call, and the ledger is replayed from
that. After `kill -9` of three parts at 1,500 queries/s, 80 rows were in doubt. The state is locked, and a collection
is not dropped when its state is missing. Starting with 100M rows took 13 s, nearly all in page faults while the
ledger was filled and then copied to grow it. Filled in parallel, with room reserved, it takes one or two.

**Lost writes.** Answers show a deleted row, but a lost insert only dents recall. `--audit` takes a strong count, which
must lie between the rows that are surely live and those that may be. That covers every write since loading, but
losses can cancel, and failed writes widen the range. So it also reads keys back, with the vectors of replaced ones.
Half come from within two seconds of a slow or failed write, since that is where a fault would lose them.

**Faults.** The benchmark is not told of them. It lists each spell of intervals that was over a limit or had a failure,
by the clock, and gives the rest together. That last figure flatters by construction, so the verdict ignores it. Each
latency also has a count of slow calls, which unlike a percentile can be added over any intervals.

With `--failover` a call moves when its gateway dies or misses a probe, and writes carry a retry ID. A refusal is
still never retried. On one machine a killed gateway moved 12 calls and a paused one 113, and none failed. It is off
by default, since Milvus would apply a repeated write twice. Calls go to the less busy of two gateways: virtual
machines lose a tenth of their time at random, and taking turns would send a slow one its full share.

**A thousand nodes** were each asked for all their metrics, compressed, at one instant, and twice more one after
another. Now they are asked for four, a millisecond apart. Nodes that restart or join are followed. This was
reasoned, and not tried on that many.

**The checker** compared each exact search and count with every key ever used, so its time grew with the square of the
run. It now has a list, for each second, of the keys that may be live. To span machines it needs their calls in one
order, and we trust no clock. Measuring offsets would assume a drift. Instead the parts pass a barrier every 10 ms,
and another part's call is stretched to the barriers on either side of it, which surely contain it. Stretching
*every* call would have lost the sharpest checks, such as a read just after its own write. So each part judges its
own reads, at their exact times, against everybody's writes, and the checking is spread too. Three parts recorded for
six minutes, through a paused stream node and a killed gateway, and checked in 42 s on a busy machine, in 1 GB each.
Both grow in proportion to the run. After the change, three of the planted bugs were tried again and each was
caught, and a check in two parts caught a build with two bugs in it.

**The trial store.** SeaweedFS opens seven volumes at a time, so at most seven machines took writes however many there
were. Each machine now keeps three open. Its flag for sweeping deleted space sooner seemed to do nothing: the master
adds up to two minutes at random. Asked every 10 s, it gave 3.2 GB back within 15. Only the two ends of a range are
read 256 KB at a time, so halving the chunks should halve that wait; on one machine there is no delay to show it.
On four servers, putting 3.2 GB and reading 2.2 cost about 45 s of processor time, about half of it in MD5 by a short
profile, and 2 s in the one filer and master.

## What a pass does not show

- `steady` compares the last third of the window with the first, and allows 20% growth. A minute cannot show a leak,
  or a compaction that comes every ten minutes; the soak can.
- `compaction` is met when any segment ID disappears inside the window, however small the segment.
- `replicas` only counts nodes. The API does not tell whether a log was synced.
- Memory is resident size. Files read through the page cache without being mapped are not counted.
- A search reuses one collection, which grows with each step, and inherits any backlog that the step before left
  after the server went quiet. Confirm its result with a fresh run at that rate.

## Requiring compaction's long-run rate

One replaced segment used to satisfy the condition on compaction, so the only run that passed at the full load had almost none. The window must now rewrite one row for each inserted, which is under what growth alone costs (1.5).
That is only a floor, because the true rate depends on the workload and has to be measured by a long run. `--rewrite-rate` takes that figure, and holds each third to within a fifth of it. A mean would not do: one run averaged 2.3 with thirds of 4.7, 0.8 and 1.4.
Debt must be flat too, or a server could keep the rate down by falling behind.

While testing this, a third in which the index nodes were paused showed 37.8 rows rewritten for each inserted. The system still reported the paused processes, so their counters were read as zero, and then as having done all their work again. They now keep their last value.
