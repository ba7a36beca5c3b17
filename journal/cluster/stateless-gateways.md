# Stateless gateways

[The read replica's call](read-replica-call.md) has the problem and the design. This entry has what building it changed, and the measurements.

## Who runs a replica

| Option | Why not |
|---|---|
| A sixth role | Operators would have to know about it, and one who forgot would have the old limit |
| Always on stream nodes | Two gateways would pay a round trip and more messages for nothing: see the measurements below |
| The coordinator chooses, and the catalog records it | A dead host could not be replaced while the store or the coordinator is down |
| **Each node computes it from the members** | Chosen. No answer depends on agreement, and a stream node that is polled starts its replicas whatever it computed |

The limit is six because six lease holders had passed at the full load. Dead gateways count, or one failure in a cluster of seven would move every replica twice.
A gateway waits 10 s before it takes a replica back, since every cluster looks small while etcd is being rebuilt.

## Forwarding a write

The design said only that a write's retry ID and age must survive the hop. Sending those two is not enough.

| Option | What goes wrong |
|---|---|
| The gateway writes to the leaders itself, without a lease | It must probe every leader for its clock, so a leader's messages still grow with the gateways |
| Send the age | The time in a paused replica's socket is not counted, so a delayed insert undoes a takedown |
| Let each replica choose the expiry, as for its own writes | A late copy gets a fresh expiry, and applies again once the shard has forgotten the first |
| Never send a second copy | Every write through a paused replica waits for its timeout, against promise 9 |
| **The gateway fixes the name and each shard's expiry, and dates the call by the replica's clock** | Chosen |

The price of a fixed expiry is that a write under way when a log's clock leaps forward is refused by that shard. If another shard has applied its part, the outcome is unknown.

## Where the design changed

- **`force-recover` would have been less safe.** The design said to ask the replicas instead of the gateways. But replicas on stream nodes die with the log's majority, which is just when their mirrors are needed.
  Keeping one gateway as a witness would let that gateway delay deletes. Instead each gateway remembers the unsealed deletes that it forwarded. That knows nothing of lost inserts, so the report counts fewer.
- **A `Finish` with a ticket is not hedged.** Moving it would change the snapshot under a call's other requests. The read starts again once a poll is 200 ms late. Asking for the ticket is hedged, so only reads already under way wait that long.
- **Writes and long reads are not hedged either.** To the hedging policy a node that has answered nothing for 250 ms has stopped, so one exact search on an idle cluster would have run on every replica.
- **Challenges stayed on the gateways.** They need no mirror, and each client's are already kept on one gateway only.
- **The replica checks for bans.** Only a lease holder knows that a collection has had none. A gateway going by its last poll would let half of a write through, just after the first ban.
- **Gateways poll**, where the design had replicas announce. A poll that is late is also the sign that a replica has stopped.
- The simulator runs the messages, tickets and forwarding rules, but not the client's choice of replica. It chooses at random, sends copies to several replicas, and takes tickets to the wrong one.

## What the checks found

The fuzzer found a panic within 5 s: a forwarded dry run had keys but no attributes. After that, the quick fault suite passed unchanged with stateless gateways, in 55 faults and 156,800 calls.
With a leader killed, paused or cut off, and its replica with it, the longest waits were 0.61 s for a strong query or an insert, 0.18 s for a bounded query, and 1.24 s for a delete.

A reading of the code then found that a search which outlasted a replaced view's 2 s could never finish. Polls now name the views in use.
Under the race detector, which made replicas slow enough to be left, the fuzzer saw a banned key's upsert end as unknown instead of refused. The gateway had cancelled the first copy, and so never heard its refusal. It now waits up to a second for that.

## Sampling recall

| Option | Why not |
|---|---|
| Replicas take the samples, and send gateways the calibration | Reference searches would run on the nodes that deletes wait for, and the whole calibrator would need a format |
| Each of N gateways samples N/6 times less | Each would take N/6 times as long to notice a change |
| **The same, but each learns from every sample** | Chosen. A sample is about 60 bytes, and reaches every gateway in two polls |

N counts the gateways that have taken a sample in the last ten minutes, so one that has all the traffic is not slowed by idle ones.

## Overload

The first run with 32 gateways at 768 dimensions collapsed, twice: 145 and 205 of 500 queries a second were answered, and every kind of call had a median of 5 s, deletes too.
The collection was so small that each search scanned every growing row, which took 2 ms, and four cores were not enough. Two faults made that worse than overload should be.

- A replica ran every `Finish` at once, so its logs waited behind hundreds of goroutines, and it lost its leases. Finishes now share three quarters of its cores, and the excess is refused.
- Without leases every query asked for a ticket of its own, hedged it on all three replicas, and woke every 20 ms. The gateways took 2.4 cores. Queries now share four requests for each freshness.

With both changes, one run still answered only 214 queries a second, though the median delete was 0.29 s. The next answered 468 and refused the rest, with a median delete of 62 ms. So overload can still cost much more than the excess.

## Measurements

`tidewater up` had three stream nodes, and `tidewater bench --soak --shards 3 --rate 200` ran for 12 s on 20,000 rows of 128 dimensions, or 6,000 of 768. All processes and the load shared four cores of a machine that was otherwise overloaded, with folders in memory.
Bytes and messages are what one stream node sends in all, by its transport's counters. **Each row is one run.** Bytes and messages were steady, but latency was not.

| Dimensions | Gateways | kB/s | Messages/s | Delete median, p99 (ms) | CPU a query (ms), with the idle cluster's |
|---|---|---|---|---|---|
| 128 | 2, each with a replica | 349 | 903 | 8.8, 30 | 4.3 |
| 128 | 2, stateless | 460 | 1,192 | 3.0, 8.5 | 4.8 |
| 128 | 32, stateless | 488 | 1,306 | 3.3, 10.4 | 7.7 |
| 768 | 2, each with a replica | 1,458 | 886 | 2.8, 12 | 5.1 |
| 768 | 2, stateless | 1,909 | 1,133 | 3.0, 8.3 | 5.4 |
| 768 | 32, stateless | 2,054 | 1,442 | 11.7, 103 | 8.7 |

The goal was growth of at most a quarter from 2 gateways to 32. Between stateless layouts it is met at 128 dimensions. At 768 the bytes meet it, messages grew by 27%, and the p99 missed by far. Whether the machine or the layout caused that is not known.
Going from two embedded replicas to stateless gateways costs a further 30% in bytes and messages, once.

At 500 queries a second and 128 dimensions, a stream node sent 1.0 MB/s with either 2 or 32 stateless gateways, and 6.0 MB/s when all 32 had replicas. The median delete was 19, 21 and 166 ms.

One of three gateways, which took no calls, was paused for 250 ms in every 2 s. The delete p99 was 189 ms if it had a replica, and 5.7 ms if it was stateless.

## As built at cluster version 38

[The design page](../../docs/design/read-replicas.md) has the outline. These are its details and special cases.

### Where they run

| Gateways, counting dead ones | Replicas | A gateway |
|---|---|---|
| Up to 6 | One in each gateway | Calls its own, with no message |
| More | On as many stream nodes as have no query role, or on 3 and one more for each 64 gateways if that is more, up to 6 | Is **stateless**: it follows no log and holds no lease |

Every node [works out the layout](../../internal/cluster/readreplicas.go) from the list of members. The stream nodes are taken from each zone in turn, and a dead or drained one is replaced. A gateway in one of their processes uses that replica.
No answer depends on nodes agreeing about the layout. When it changes, a gateway [opens each collection again](../../internal/cluster/serving/mode.go), and switches once the new one can answer and its older iterators have ended. A stream node too keeps its replica while it has pins, and a gateway that lacks a page's snapshot asks every gateway and stream node who has it.

### What a stateless gateway sends

| Call | The gateway | The replica's node |
|---|---|---|
| An approximate search; from 100,000 rows, a search of text or a further vector | Routes it, asks the query nodes, and sends their hits' keys and distances in one [`Finish`](../../internal/cluster/replicarpc/finish.go) | Obtains T, masks the hits, and merges in growing rows |
| A get, count, scan, exact search or page of a query iterator; a search that needs the whole mask | [Forwards](../../internal/cluster/serving/remote.go) it whole | [Answers](../../internal/cluster/serving/serve.go) as a gateway would. It has the directory of keys and the iterators' pins |
| A write | Splits and tags it, and [forwards](../../internal/cluster/replicaclient/write.go) it | Checks for bans, and batches it with other gateways' writes |
| Auto IDs; unsealed bans and deletes | Asks | Reads its mirrors |

A strong search [asks for its snapshot](../../internal/cluster/replicaclient/snapshot.go) while the query nodes work, and a call with several vectors does so first. That request is a `Finish` with no reads, which waiting searches may share.
The reply is a [ticket](../../internal/cluster/shardclient/ticket.go), which goes back with the hits in a second `Finish`. Only the same replica will redeem it, and only until it restarts.
The gateway counts a ticket's age from when it asked. Every reply carries the collection's epoch, so a gateway without leases still never answers from an outdated definition.

### Choosing a replica

A gateway [polls](../../internal/cluster/replicaclient/client.go) each replica's node four times a second, for its views, its clocks, and whether it has its leases and hears every leader.
It searches the newest view that all of them hold, and a replica keeps a replaced view for 2 s, or while a gateway is reading it.
A replica that [cannot reach the query nodes](../../internal/cluster/serving/isolation.go) is passed over, provided that another can.

The `Finish` of an approximate search for one vector, and a small get, are [hedged](../../docs/design/fan-out.md) as calls to query nodes are. A replica that cannot redeem the ticket obtains its own snapshot, and the gateway takes one replica's reply whole.
Any other call stays with its replica until a poll has gone unanswered for 200 ms, or shows that another is fitter. It then also goes there, and takes the first success. A read that loses its ticket starts again.
A replica [finishes searches](../../internal/cluster/admission/finishes.go) on three quarters of its node's cores at most, and refuses the excess, so that its logs keep running.
The gateway then limits that collection's searches, and rations its inserts, before they cost other nodes anything.
That seldom happens, because each gateway [bounds the searches](../../internal/cluster/admission/remote.go) that have yet to be finished, and refuses its own excess before routing it. Trying another replica after a refusal counts as a hedge.

### Forwarded writes

A copy of a write can wait for any time in a paused replica, while the gateway sends another elsewhere. [Three rules](../../internal/cluster/shardclient/forward.go) keep that safe.

1. The gateway names the write and fixes its expiry on each shard. A shard applies one copy at most, and none after it has forgotten the name.
2. The gateway dates the call by the replica's clock, erring early. Time on the way, and any suspension of either machine, counts towards the age that the [retry guard](../../docs/design/retries.md) judges.
3. The client is told of a refusal only if every copy was refused. Otherwise the outcome is unknown.

Mirrors on stream nodes can be lost together with a log's majority. So each stateless gateway [remembers](../../internal/cluster/replicaclient/deletes.go) the deletes and bans that it has forwarded until they are sealed, and `force-recover` applies those again.
