# Quotas and fair shares

## The problem

In a trial by a user, four clients that sent fraud batches raised a buyer's p99 from under 9 ms to 50. Nothing was refused: the limiter and the delay limit count calls,
and four calls are no overload, though each has up to 64 searches under way. Nor could an operator cap a caller, or see who used what.

## Shares

| Option | Verdict |
|---|---|
| A weighted fair queue at the query nodes | Not built. Every read would carry its caller, and the cores would still be full, so links would batch their messages and a buyer would wait for that at every hop |
| Throttle whichever caller is heaviest while a lighter one is slow | Not built. Buyers are the heaviest caller, and a monitoring probe would throttle them |
| Feedback on the buyers' p99, as for bulk inserts | Not built. "Twice the usual" needs a baseline, which a standing flood hides, and the buyers may be at another gateway. It is the way to give batches more |
| A slot for each search of any batch | Not built. Every call would progress slowly at once, and each would hold its snapshot for the whole time |
| **A few slots for each caller, while others are reading, and one batch for every eight slots** | Chosen. It needs no message to the query nodes, and a slot yields by itself as latency rises |

`tidewater up` had eight cores of a busy 32-core machine, with TLS, two gateways and two query nodes, and 400,000 rows of 128 dimensions without churn. The clients had a ninth.
A buyer sent 400 Bounded searches a second, in an open loop, to the first gateway. Windows were 8 s, and the rows of each table took turns.
"One caller" sends the flood as the buyer, so it has no shares and takes the old path.

| Beside the buyer | p50, ms | p99, ms | The flood's vectors a second |
|---|---|---|---|
| Nothing | 1.10, 1.36, 1.20 | 4.35, 2.88, 2.49 | |
| Four clients of 1,000 vectors, one caller | 6.70, 6.34, 7.28 | 23.0, 19.9, 17.8 | 31,600, 34,800, 28,800 |
| The same as another user, with one slot at each gateway | 1.12, 0.80, 0.82 | **10.8**, 2.11, 2.17 | 3,900, 5,400, 5,300 |
| The same with weight 2, which was still one slot | 0.83, 0.88, 0.61 | 2.64, 2.31, 2.29 | 5,100, 5,000, 6,800 |

The 10.8 ms came with a load of over 200 on the machine's other cores. A window with no flood at all had 9.4 ms in an earlier run. We did not prove that the two have one cause.
The buyer's median falls beside a paced flood, probably because the cores stay awake.

**The batches lose five sixths of their throughput,** although the buyer uses little. That is the price of a p99 of 2 ms. A weight buys it back.

| Single runs | p99 as one caller | p99 as two | The flood as two |
|---|--:|--:|--:|
| 32 clients of 100 vectors, at the other gateway | 8.55 | 2.10 | 2,600 |
| Two clients of 16,384 vectors | | 3.81 | No call ended in the window |
| 32 clients of 8 vectors, which are no batches | | **15.5** | 28,200 |
| 2,000 clients of one vector, on the buyer's own core | 256 | **211** | 17,400 |

Two changes followed. The calls of 16,384 vectors outlasted their bound, and so were read again as Strong: a paced batch now begins as Strong.
And a single read by anybody had been enough to pace a batch job for 3 s. It now takes five, so a probe does not. The final build, with a quieter machine:

| Beside the buyer | p99, ms | The flood's vectors a second |
|---|---|---|
| Nothing | 2.53, 3.89, 2.34 | |
| Four clients of 1,000 vectors, with one slot at each gateway | 2.42, 1.46, 1.42 | 5,100, 6,100, 6,400 |
| The same with weight 4, and so three slots | 5.80, 4.33, 4.22 | 10,800, 15,800, 15,300 |
| Two clients of 16,384 vectors, once | 2.36 | 4,100 |

Each gateway counted three cores. So a slot for each core is about where the p99 doubles, and we kept a quarter of that.

### What shares do not do

- **A flood of small calls still raises another caller's p99,** as the last two rows show. Shares only keep that caller from being refused once a limit closes, which a closed loop does not cause.
  Pacing calls of two to eight vectors would also pace an interactive program that sends a few photos at a time.
- Floods of inserts are paced as before, by the latency of all reads, and were not measured. Scans of different callers share their queues.
- The slots go by the gateway's own cores. A job that uses one gateway of a large cluster gets only that gateway's part.

Under overload, the limiter already let in a caller with less than an equal share. It now goes by weight, and the delay limits and the read replicas' limit do the same.
Our first rule compared a caller's calls with the others', and on paper two floods then leapfrogged without bound. It compares them with the limit.

## Quotas

| Option | Verdict |
|---|---|
| Divide the rate by the number of gateways, as Milvus does | A gRPC client stays with one gateway, and would get a 72nd of its quota |
| Each gateway has the whole bucket, and is told what the others spent | Between reports, each may spend the whole rate, and then all are silent for as long |
| Ask a central bucket | A round trip for each call, and a node that every search needs |
| Divide the rate in proportion to demand | On paper, a gateway whose demand has just begun refuses calls while the quota has room |
| **The greater of that, and what the others' demand leaves** | Chosen |

Only the last was built. Each gateway reports to the first live one by name, so the messages grow with the gateways and not with their square. A gateway without security and without quotas sends none.
`TestAQuotaHoldsOverAllGateways` runs the buckets and the pool for a simulated minute, with a quota of 1,000 a second:

| Offered, well over the quota | Let in, a second |
|---|--:|
| At one gateway, or at one of eight | 1,000 |
| Evenly at 72; unevenly at eight | 1,009; 1,001 |
| At eight, with 30% of the exchanges lost | 1,006 |
| Moving to another gateway every 10 s | 883 |

At 70% of the quota, none was refused. The last row loses what the old gateway's fading demand still holds.

An insert is charged inside the steps of a retry, and not on arrival. The gateway then records that it caused the SDK's backoff, which would otherwise make a relisting look like a retry. A challenged attempt is refunded.
With a small quota, pymilvus and Java relisted a deleted key ten times and searched twelve times with no error. We had assumed that every stock SDK backs off on code 8, but **Node and Milvus's Go SDK 2.6.2 do not:**
they returned the refusal. Both do resend after gRPC's `UNAVAILABLE`. We left that alone, since the gateway reads a resent write as evidence, and Node gives up within 150 ms.
The layer charges a unit only to the kind of operation that it belongs to, so no read that a takedown makes on its way can meet a quota.

## What it costs

`BenchmarkChecks` admits, authorizes and charges a user's search, with both quotas set. It took 2.6 µs with the call's own allocation, under a load of over 200, against about 1,200 µs for a query at full size and 230 in the runs above.
Without security and quotas, a call takes one more lock, to count its use.

## As built at cluster version 38

These details were in the operator's manual, which now keeps only what an operator acts on.

Gateways compare their demand four times a second, so a client gets its whole quota through one gateway or through many.
A gateway that a client has not used for a minute starts with a second's worth. One that is cut off from the others for 15 s allows the whole rate by itself.

### Shares

Every caller has the weight 1, unless it is a user whose `weight` has been set, up to 1,000.

- **Batches.** A search of over eight vectors is a batch. While another caller has made five other reads in the last 3 s, at any one gateway, a caller's batches take turns.
  Each gateway then searches one of their vectors at a time for every four of its cores, multiplied by the caller's weight over that of all the other active callers.
  Such a batch is read as Strong, unless it has opted out of the default bound. Up to 64 batches wait at a gateway, and more are refused with code 8. Callers that send only batches divide the cluster by weight.
- **Overload.** When a gateway is [refusing searches or writes](../../docs/operate/disks-and-overload.md#past-saturation), it still takes those of a caller that has less than its share of the calls under way.
  Such a caller is answered, but waits in the same queues. So only a quota keeps a flood of small calls from slowing the others.

A gateway keeps 256 pairs of a caller and a collection, counts any more as `(others)`, and forgets a pair that has been idle for ten minutes.
