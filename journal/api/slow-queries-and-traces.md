# Slow queries, traces and the dashboard

## Problem

In a new user's trial of ef1d3e8, a batch search took 107 s and left no log line. Whatever explains a search must cost the others next to nothing.

## Options

These are from `BenchmarkObserve`, on one core of a busy host.

| Option | A query that is neither slow nor sampled |
|---|---|
| The usual way: start a span and six children as the call runs, and let the sampler drop them | 2,400 ns and 14 allocations |
| **Note durations in the call, and make spans afterwards** | 9 ns with no collector, 130 ns with one, and 490 ns and 5 allocations if the caller sent a `traceparent`. Add two clock reads |

A sampled query costs 11 µs, so 0.1% of them adds 11 ns to the average.
Cost was not the main reason. Nobody knows that a query is slow until it has ended, so only the second option can trace every slow one without a collector that samples by tail.
It also suits searches that are stepped in batches, which have no goroutine or context to carry a span.

The price is detail. A stage's turns are summed, and laid end to end in the trace, and there are no spans from query nodes, so a trace does not say which of them was slow.

## Reads with several searches

An entry first had the stages of a batch's slowest vector, and called the remainder "rest of the read". That was [bug 1180](../bugs/bug-1180-slow-log-blames-the-wrong-stage.md): 16.5 s of a 16.7 s batch had no stage.

| Option | Verdict |
|---|---|
| Add up every search's stages | Eight run at once, so the stages would come to eight times the call's time, and could not be laid out as spans |
| Follow the chain of searches that ended last | It is the true critical path, but needs a start and an end for each search, and a walk back through them |
| **Add them up, and scale the sum down to the time that passed** | It adds two clock reads to a read that is not batched. A stage's share is its share of all the waiting, which says what to look at |

## Erasure

Logs and collectors are beyond the reach of erasure. So an entry has the filter with a question mark for each value, and an error's kind without its text. It first had the shape that the recall metrics use, but nobody would recognise `title == "x"` in `in($meta["title"])`. The test searches every file of the cluster, and the spans, for a filter's value.

## Overload

In an overload every query is slow, and logging each would make it worse. A gateway keeps ten a second. Those would often miss the worst, so one that is twice as slow as any other in its second is always kept.
Lines are written by another goroutine, since a call ends on a worker that must not block.

## The dashboard

A test starts Debian's Prometheus against a secured cluster under load. Every query must give a series that is a number and has the labels that its legend names, and every alert must evaluate.
Building Prometheus from its Go module was not tried, since the package is 19 MB and installs in seconds. Nothing tests that Grafana draws the panels.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

A stage names the `node` that it waited for longest, and for a leader the `shard`. After an election, that is the new leader. Two stages have `parts`, which need not add up to them.

| Part | Of | The time went on |
|---|---|---|
| queue, work | query nodes | The node that answered last in each round, by its own account. That needs cluster version 38 |
| network | query nodes | The rest of that round trip: links, batching, and either process's wait for a core. Or all of it, if no answer came |
| hedged | query nodes | Rounds in which that node's backups answered for it. The entry has `"hedged": true` if they were asked at all |
| probe, grant, replication | snapshot | Waiting for the next barrier to start, for every leader to answer, and for every replication stream to reach it. They include the time during which the query nodes worked, and only a lone search on a gateway with its own read replica has them |

An entry has `"exact": true` if any of its searches was exact, which `recall: 1`, a FLAT index, `page_retain_order` or a deep page can also cause.
The searches of a batch or a hybrid search run side by side, so their time is shared out in proportion to what they spent in each stage. `rounds` and `calls` are their totals.

In an overload, a gateway keeps ten reads and ten writes a second, and any that is twice as slow as those. The next entry says how many were `skipped`.
`tidewater_slow_queries_total` counts all the slow reads, and `tidewater_slow_calls_total` all the slow calls by their longest stage and its node.
