# Steering searches by price, and noticing a stopped node

## The problem

In [the last large run](../performance/full-load-with-headroom.md) the bounded p99 was 57 ms in calm intervals and 78 overall, with query nodes 40% busy on average. On 128 cores they must be over 70% busy.
The machines' speeds differed by two, and placement levels rows and not time. Reading the fan-out showed two faults.

- **A node's load score hardly moved.** It doubled at 128 calls in flight from one gateway, which is a queue of about 80 ms.
- **A stopped node was hedged after 40 or 60 ms, and not 20.** The delay follows four times the quickest third of the calls, and batching puts those at about 10 ms.

## How we measured

One machine cannot hold such a cluster, so [`BenchmarkModel`](../../internal/cluster/fanout/model_test.go) runs the real fan-out of five gateways on a fake clock, at 25,000 searches a second for 3 s.
Its 16 query nodes are queues with three workers, whose speeds differ by two. Messages leave every 4 ms and take about 1 ms, or 4 with "delay". With "stops", each node stops for 50 to 150 ms about every 10 s.
Regions are points in five dimensions, which gives six calls a search where the large run had 4.7. **It is a model:** it has no gateway's own queue, no limit on searches under way, and no cost for a packet.

## What each change gained

Each cell has the p99 in ms for three seeds.

| Nodes | Before | Prices alone | Early hedges alone | Both |
|---|---|---|---|---|
| 50% busy, stops | 27, 22, 30 | 27, 22, 30 | 26, 22, 29 | 26, 22, 29 |
| 50% busy, stops, delay | 54, 35, 56 | 54, 35, 56 | 35, 34, 40 | 35, 34, 40 |
| 65% busy | 55, 24, 24 | 23, 22, 23 | 58, 24, 24 | 23, 22, 23 |
| 65% busy, stops, delay | 74, 48, 62 | 56, 42, 60 | 72, 41, 44 | 41, 37, 42 |
| 65% busy, one killed | 67, 48, 27 | 25, 24, 24 | 69, 48, 28 | 25, 24, 24 |
| 80% busy | 80, 77, 98 | 28, 29, 29 | 80, 77, 99 | 28, 29, 28 |
| Gateways read each link every 40 ms | 89, 89, 89 | The same | The same | The same |

At 80% the median fell from 31 to 35 ms to 11 or 12, and calls a search from 7.3 to 7.6 to 6.1 or 6.2. **We had expected steering to cost visits, and it saves them,** since nodes with queues were being hedged and passed over.

## The options

These are at 80% busy, each by itself.

| Steering | p99 | Calls a search |
|---|---|---|
| The score doubles at 32 calls in flight | 63, 51, 83 | 7.0 to 7.7 |
| The score follows the node's recent lateness | 34, 28, 65 | 6.0 to 6.8 |
| A price that rises while calls take 2 ms over the quickest third | 23, 23, 24 | 6.6 to 7.0 |
| 4 ms over the median | 33, 34, 40 | 6.2 to 6.3 |
| The same, with steps of 1% for 0.3% | 33, 33, 39 | 6.2 to 6.8 |
| **2 ms or a quarter over the median** | 28, 29, 29 | 6.1 to 6.2 |

The first two are proportional, so they steer only while a queue persists. A price integrates. It goes by the median so that prices cannot all rise together, whatever the mix of cheap and costly reads.

| A stopped node, at 50% busy with delay | p99 | Hedges for 1,000 searches |
|---|---|---|
| Hedged at the usual delay | 54, 35, 56 | 20, 9, 40 |
| After 20 ms without a reply | 36, 34, 41 | 19, 7, 42 |
| **And then asked one call at a time** | 35, 34, 40 | 15, 7, 33 |
| After 12 ms | 34, 33, 37 | 13, 6, 30 |

The last would wake most searches once more, for 1 to 3 ms. The silence must also be four times the usual gap between a node's replies, so a gateway that is short of processors blames nobody.
What remains of the tail is mostly two stopped nodes that share regions, which only a third copy would cure.

## Hosts that steal time

[The real machines](../performance/gateway-at-full-load.md) seldom stopped for 100 ms. Instead a fifth of them lost a third of their time for a while. We added that to the model, as stops of about 12 ms, and **prices hardly noticed it:** such a node is late with a minority of its calls, but those by far.
A call now counts by how late it is, up to four margins. Every call also lowers the price by more than the average call raises it, so prices still cannot all rise.

| p99 in ms | 45% busy | 60% busy | Calls a search at 45% |
|---|---|---|---|
| No prices | 53, 51, 50 | 83, 69, 65 | 7.1 to 7.2 |
| Late calls are counted | 53, 49, 49 | 64, 61, 55 | 7.0 to 7.2 |
| That, and hedges at twice the median call | 52, 49, 48 | 65, 60, 55 | 7.0 to 7.2 |
| That, and a stop is 12 ms of silence | 48, 45, 45 | 59, 57, 52 | 7.2 to 7.4 |
| **They are weighed by their lateness** | 45, 43, 42 | 54, 51, 48 | 7.1 to 7.3 |
| With prices and weights of up to eight | 45, 43, 41 | 53, 49, 49 | 7.4 to 7.6 |
| That, and no second round after 35 ms | 44, 42, 41 | 51, 48, 48 | 7.4 to 7.6 |

With weights, the even load of 80% above has a p99 of 24 ms on all three seeds.
**We had expected more hedges to be the cure.** Hedging at one and a half times the median, with one hedge for eight calls, gained 1 or 2 ms at 45% and nothing at 60%, for a tenth more calls. A hedge waits for the slowest of three or four backups.

## The clients' choice of gateway

The Go client and the benchmark chose the gateway with fewer calls in flight. That makes a gateway's share the inverse of its latency, so those on the most stolen hosts still took 40% of the usual calls, and three of seven had two thirds of the slow bounded reads' time.
Both now [score](../../internal/net/balance/balance.go) a gateway by its calls in flight times the square of its latency, and the benchmark compares five where it compared two. On a fake clock, a gateway that is three times slower than three others gets under 2% of the calls, and its quarter again within a second of recovering.
**This changes the benchmark,** so its figures suppose a client or a load balancer that weighs latency. A stock SDK with one address gains nothing.
