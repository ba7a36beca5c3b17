# Hundreds of gateways

[Stateless gateways](stateless-gateways.md) had run with 32 at most, and with three query nodes. The plan for 600 machines has 230 of them and 352 query nodes, so anything that a gateway does for each query node is done 81,000 times.
We read the code for such work, and then ran it in a [rehearsal](../performance/rehearsal-for-600-machines.md). Each measurement here is one run, on shared cores.

## Three loops that fed an overload

We had expected steady costs that were too high. What we found first was worse: work that begins only when the cluster is in trouble, and then keeps it there.

| Loop | How we knew | Now |
|---|---|---|
| Gateways whose reads fail test every query node | 36,000 calls a second with no query answered: [bug 340](../bugs/bug-340-test-reads-sustain-an-overload.md) | Together they test as often as eight would |
| Late nodes' cells are skipped, so the calibrator asks for more cells | 13,400 cells a search: [bug 341](../bugs/bug-341-skipped-cells-inflate-searches.md) | Nothing is skipped while many are late |
| Every gateway pings a late node until it is quick | By reading: 20 to 100 pings a second from each of 230 is more than one core can answer | The pause grows with the gateways, up to 450 ms |

For the second we first blamed the samples of recall, which did make half of all calls with 77 query nodes. The rest after a sample now counts its calls as well as its cells,
and gateways spread their first samples over 0.1 s for each of them. The collapse remained. Only a run at a low rate, which stayed at 570 cells, showed that the overload came first.
We could have kept such searches from the calibrator instead. The recall metric would then have hidden a real loss.

## Views and centroids

Each gateway read every view and every new region's centroids from the store. By arithmetic, 230 that start on 7,000 regions make 4.8 million requests for 124 GB, which is half an hour of our store.

| Source | Why not |
|---|---|
| The read replicas, as first designed | Deletes wait for those nodes |
| Other gateways, or a region's owners | One core would send 18 MB at once for each new region, several times a second somewhere in the cluster |
| Meta nodes, as for query nodes' shares | There are three, and their pauses cost leases |
| **One index node for each gateway, then a second, then the store** | Chosen. They have the cores, and no call waits for them |

Only the last was built. An index node [keeps](../../internal/cluster/peercache/gatewaycache.go) the raw heads of base files, which it has checked, and the differences between views. So a region takes one call and not three,
and nothing depends on how the routing table is encoded. Up to 16 gateways still read the store themselves.

| A gateway's requests to the store each second, and the bytes | |
|---|---|
| Reading it directly | 12, and 8 kB |
| Through index nodes | 1.5 to 2, and under 0.4 kB |

Of what is left, 0.7 is the look for roll calls. That must work when etcd does not, so we left it.

The writers' short cut in `peercache` had its own timeout and list of shunned nodes. Both short cuts now use [the health that reads keep](../../internal/cluster/fanout/fallback.go).
The planner keeps its own hedging. Its jobs take seconds and its nodes are rightly silent meanwhile, so the rule for reads does not fit.

## Links that carry a call now and then

These came from reading, and were not measured one by one. A link from a gateway to a query node will carry four calls a second.

| Cost of each link | Before | Now |
|---|---|---|
| Read buffers | 64 KB at each end | 4 KB, until a read fills one |
| Write buffers | Two of up to 4 MB, for good after one large reply | Given up after 2 s |
| Keeping it warm | Three frames every 8 s, even in use | Two every 16 s, and none in use |
| Reports of pressure from a busy node | Nearly one for each call | 64 a second over all such links |
| The calls from which a gateway judges a node's load | About three | About forty |

A query node also built a map of every region in the collection five times a second, and searched them all for its own. That was 11% of its profile with 2,300 regions, and is now done once for each view.

## Creating many collections

Every node decoded the whole catalog at each change, often twice, and then polled the views of every collection. It now decodes only the definitions that changed, and reads the views of new collections only.
On six shared cores the first 200 then took 6.2 and 8.4 s, against 9.4 and 18.5 s, and the first 300 took 15 and 19 s against 21. **That is a small gain, and the time still grows with the square.**
Stream nodes use over half of the processor time. In the old profile their largest cost was the new shards' logs, which do not quiesce for two minutes. We did not time a thousand again.

## What is left

- A stored view is still whole after its difference, at 2 MB for 300M rows and 28 MB for 4 billion. [The reason](view-differences.md) still holds, and readers take only the difference.
- Every node reads each new catalog from the store.
- An index node keeps 128 MB of centroids for each core. At 4 billion wide rows they do not fit, so gateways that start at different times cause repeated reads.
- Each gateway polls each read replica four times a second, which will be a tenth of a replica's messages.
- On such links a node that is 20 ms late has also been silent for that long, so its hedge is outside the budget.

## As built at cluster version 38

[The design page](../../docs/design/read-replicas.md) has the outline. These are its details and special cases.

### What gateways share

Stateless gateways [pool their samples of recall](../../internal/index/recall/pool.go), through the polls. Each learns from all, and together they sample as much as six would.
They also poll the object store less often as their number grows, down to twice a minute, since the replicas' answers show when they are behind.
Beyond 16 gateways, each gets new views and centroids [from an index node](../../internal/cluster/peercache/upstream.go), which reads the store once for all of its gateways. If that node is silent it asks a second, and then the store.
Their [test reads](../../internal/cluster/serving/testread.go), and their [pings](../../internal/cluster/fanout/gateways.go) of a late node, also become rarer as their number grows.
