# How hard to search

*This design was replaced by a [stopping rule for each search](stopping-rule.md).*

## The problem

The default must give a recall of 0.95 on data that we have never seen. The baseline fitted a
formula to the synthetic data, for 0.96. It gave 0.968 at 1M rows and 0.950 at 10M under churn (on
an overloaded machine, where half the sampled queries failed). A formula that drifts that far on the
data it was fitted to says nothing about anybody's real embeddings.

## The options

- **Sample against exact search.** The plain way, and not built: one exact search of 10M rows reads
  5 GB of originals, which the query nodes deliberately keep out of memory, and the cost grows with
  the collection while a query's does not.
- **Sample inserted rows as queries.** It needs no traffic, but buyers do not search as sellers list.
- **Sample real queries against a far harder search.** Chosen. The reference probes eight times as
  many cells, fetches a few extra rows with their original vectors, and ranks by those, so that
  errors of the codes count too. If the data is so hard that the reference itself misses, the effort
  rises, and the next reference with it.

A feedback loop on one effort would serve only one target, and would hunt. So a sample repeats the
query at efforts of 1, 2, 4… until nothing is missed, which costs about a dozen ordinary searches
and gives a whole curve. Any `recall` can be read off it. There is a curve for each power of two of k.

The curve is an upper bound on misses: the mean, plus two standard errors, over the last 1,024
samples. With few samples the bound is loose and the effort high, so doubt costs time and not
recall. It plans to use 85% of the allowed misses, because whoever checks us has sampling
error too. Runs on the synthetic data from 100,000 to 10M rows have given 0.952 to 0.972, scored by
the benchmark's own brute force on 300 to 1,000 queries each.

Those runs planned for 90%. Then a soak averaged 0.957 and had a third at 0.9486, within its sampling
error, and we widened the margin. It is not free: by the curve, about 5% more cells.

## What went wrong

**The tuner could not start under load.** With no samples we probed 1,024 cells, to be safe. That is
ten times the tuned cost. The first routed run began at 3,000 queries/s on five contended cores,
swamped the query nodes, had its samples refused along with everything else, and so never learned.
It answered 167 queries a second for the whole run, at a recall of 0.996. Now the blind effort is
about twice what the synthetic data needs, and samples bypass the gate of [overload.md](../cluster/overload.md).

**It still could not.** On a slower machine (AVX2, 8M rows, 8,000 queries/s from cold) recall sat at
0.98 for 150 s, and the cluster answered half of what it was offered. There were two causes. A sample's
eight searches went one after another through saturated queues, so samples came seconds apart. And the
bound from two dozen samples called for more effort than the blind guess had, so the first thing the
tuner learned made matters worse. Now a sample's searches go out together, doubt can multiply the effort
by 1.6 at most, and a gateway *rehearses*: whenever it has too few samples, it takes 128 from the
collection's own rows, without waiting for traffic. Each real query's sample then displaces one. So the
option that we had rejected as the answer is useful as the first guess.

**Old samples.** At first a sample was dropped once the collection had grown by a quarter. Under the
benchmark a 1M-row collection does that every fifteen seconds, so by arithmetic the tuner would never
have settled. Samples now last until it doubles, and effort is scaled meanwhile as the same power of
the cell count: the cube root or so for real data, nearly linear for noise.

## What is left

If real queries are much harder than the collection's own rows, recall can be under the target until
their samples have displaced the rehearsals: a few seconds of steady traffic on each gateway.
