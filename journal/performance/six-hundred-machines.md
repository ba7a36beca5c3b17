# Six hundred machines

After [the third 30 minutes](full-load.md) we grew that loaded cluster, with 380 to 400 million rows, by adding query nodes of one core.
**On 600 machines it took the full rates and broke no promise, but missed the latency limits: the strong p99 was 126 ms against 80.
It never reached 1,000.** [What we had prepared](../cluster/thousand-nodes.md) was all on one machine or a fake clock. The new machines ran 8bc1ae8 and the old
ones c25bf73; for a node, the two differ only in how query nodes pace their upkeep. Each figure is from one run, and other machines were starting on the same network throughout.

## Growing worked

[Rows spread](full-load/growth.txt) about as fast as the model said, with no change and no restart.

| Step | Until nearly all moves were done |
|---|---|
| 202 nodes join 23 | 2½ minutes |
| The 23 old nodes are drained | 35 s. The last 39 copies of 3,302 took 90 s more |
| 120 join 295 | 30 s |
| 104 join 415 | Under a minute, as they came |

A few machines could not reach some of the others, for minutes on end, and we take the stragglers to be theirs. We had modelled slow links and stopped machines,
but not that. Nothing in the cluster notices such a node: it answers the coordinator, and is offered the same regions again. We drained two by hand, and the moves left fell from 37 to 3.
With 572 nodes the coordinator used 0.76 of a core.

## The bottleneck was packets at the gateways

[Every trial](full-load/growth-trials.txt), in order. Only the last had faults, the checker, or its recall sampled.

| Query nodes | Gateways of 8 cores + of 3 | Queries/s | Visits | Bounded p50, p99 | Strong p99 | Delete p99 | Window |
|---|---|---|---|---|---|---|---|
| 295 | 8 | 25,000, of which 18,500 answered | 11.2 | 626, refused | refused | 1,255 | 40 s |
| 295 | 8 | 14,000 | 9.8 | 19, 92 | 104 | 140 | 25 s |
| 415 | 8 + 12 | 16,000 | 11.0 | 7, 40 | 58 | 99 | 25 s |
| 519 | 14 + 12 | 25,000 | 11.7 | 15, 74 | 109 | 216 | 25 s |
| 519 | The same, a large one taking twice the calls | 25,000 | 11.5 | 14, 54 | 82 | 161 | 20 s |
| 517 | 14 + 20, weighted so | 25,000 | 12.2 | 10, 56 | 81 | 145 | 20 s |
| [517](full-load/600-machines.txt) | 12 + 17, weighted so | 25,000 | 11.9 | 16, 80 | 126 | 223 | 150 s |

We had feared for the hottest query node. Its process never passed half a core, and the mean was an eighth.

What gave out was the gateways. Six of them had carried these rates with 28 query nodes, and now eight could not. In the second trial one sent 19,700 messages a
second on its fast lane in 18,900 writes: with hundreds of links, **no two calls share a packet**. Its process used 2.4 cores of 8. In [its profile](full-load/growth-gateway-profile.txt) routing
took a quarter, and reading and writing links a sixth, so that does not explain a median of 19 ms. But the median fell to 7 when each gateway sent about half as many packets, and we
take the limit to be the tunnel that carries each machine's traffic. It seems to pass about 25,000 packets a second each way. We did not profile it. The model had made gateways' processors free, and could not show this.

So we made gateways of the old query nodes. That is a poor cure. Every gateway is fed every write and every delete waits for all, so the median delete went from 27 ms to 73.

## A wrong guess, in the run that counted

After a trial at 81 ms, five gateways had mean latencies about twice the others'. We took them out, and expected to pass. The result was much worse. By the hosts' readings,
at least five of the small gateways were then at 100% of their processors. That run also had the checker's collection, which every node must prepare views for, and was seven times as long, so we cannot say how much
the lost gateways cost. The miss was there before the first fault, and no fault stands out: a query node was killed, another paused for 10 s, and a gateway killed. No call failed.

One interval, which began 11 s after the pause had ended, had calls of up to 3.1 s. The first trial on 600 had some of 2.9 s. We did not find out why.

## What would close it

None of this is built.

- **Keep a search on few machines.** 519 nodes had 2 TB of memory, and used 236 GB. We spent the spare machines on thinner shares, which tripled the visits. They
  could be more copies of thick shares: eight copies on 65 nodes each, with a gateway keeping to two of them. A search would visit about six, over a quarter
  of the links, and calls would share packets again. The price is four times the memory, and four times the work for each new row. This is the one we would try first.
- **Pass calls on through a neighbour**, so that a gateway sends one packet for each group of nodes. It adds a hop, on a node of one core.
- More large gateways, by arithmetic about 24. It needs no code, but the feeds and the deletes grow with it.

## Why not a thousand

Machines started at about 20 a minute, and were charged for while they waited. Up to 256 of them, the network took minutes to link each new one to all the others,
and one copy of our files waited on it for five. A refused start had already cost 33 core-hours and ten minutes. With 736 up, the rest needed about 13 minutes and
the budget held 11, so we gave them all back. We had asked for the later batches in a way that could not be withdrawn, and 136 machines started for nothing.
With the gateways that we had, a thousand would have missed by more: the stand-in expects about a fifth more visits.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

### The benchmark on several machines

bench="tidewater bench --discover node-1:7531 --parts 3 --part 0 --meet load-1:7600 --state bench.state"
    $bench --rows 40000000 --shards 8 --skip-compaction --duration 0      # only load
    $bench --max-wait 2s --rate 6000 --duration 20s --recall-samples 0    # a quick trial
    $bench --max-wait 2s --rate 6000 --duration 30m --failover --audit 300000 --waive measured --save run.json

However a part is stopped, the same command resumes the load or reuses the collection. The state is
two files, `bench.state` and `bench.state.writes`. Ctrl-C at any part ends the window early, with a report.
The quick trial is for its figures: a window so short may see no compaction, and then its verdict is FAIL.

The last command is for a run with faults. `--failover` moves calls from a dead gateway, as the Go
client does. `--audit` counts the rows afterwards, and reads that many written keys back. A killed node
cannot be measured, hence the waiver. The verdict is on the whole window; the report also lists each
spell that was over a limit, by the clock, and the figures of the rest.

`--full-reads 30s` adds an exact search and a `query(limit=10)` in every 30 s of the window. The run then fails
unless each search takes at most 10 s, and each query 1 s. The queries are checked against the keys written, and the
searches against brute force if recall is sampled.

[`tidewater check`](../../docs/guarantees.md#on-real-machines) can run beside it, on a collection of its own.

With `--import STORE`, the parts write their rows as Parquet files into the cluster's store, and load them by [bulk import](../../docs/guide/bulk-import.md). `--import-rows` imports only the first so many, and inserts the rest.
Above a few tens of millions of rows, inserts may be [quicker](../../docs/design/bulk-import.md#limits).

For a trial on machines that have nothing else, [`step.sh`](../../scripts/large-run/step.sh) does all of this with one command for each step, the store included. [`rehearse.sh`](../../scripts/large-run/rehearse.sh) tries those steps on one machine, and [`breakdown.py`](../../scripts/large-run/breakdown.py) shows where a run's time went.
