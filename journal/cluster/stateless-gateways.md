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
