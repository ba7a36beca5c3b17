# Snapshots and ticks

How a gateway chooses a query's timestamp (`internal/cluster/shardclient`), and how a shard makes that timestamp
final (`internal/role/stream/shard`). Deletes have [their own entry](takedown-leases.md).

## One condition for four levels

A gateway probes every shard's leader. A *grant* answers with the newest timestamp applied when the probe
arrived, once a majority has confirmed the lead. The latest grants make a barrier: it *began* when the
oldest of their probes left, and its T is the highest of their timestamps. It is complete when every feed
has reached T. A probe is just the gateway's elapsed time, which the grant repeats, so a late or repeated
answer needs no bookkeeping and can only make a barrier look older than it is.

What queries see is one immutable value: how far every feed has got, when the last complete barrier began,
and when the first lease ends. A bounded or session query loads a pointer and compares three numbers. If
they are not good enough it waits for a barrier that began after it arrived, which is all that a strong
query is. So a lapsed lease makes a query slower, not a failure.

The snapshot is the least of the feeds' positions, not the barrier's T. It is at least as fresh, and under
load it passes a session's token without a barrier.

## Pacing

A commit costs three syncs and about a dozen messages whatever it carries. The first version (85dc32f)
allowed one round every 5 ms at both ends, after a burst of four. We changed the constant and ran the
standard workload at 2,000 queries/s for 15 s: one shard, two gateways, eight cores of a machine whose
load average was over 100. The tails there are the machine's, so only medians are given.

| Pause | Cores, all three stream nodes | Strong | Insert | Delete |
|---|---|---|---|---|
| 1 ms | 0.79 | 14 ms | 12 ms | 15 ms |
| 5 ms (300,000 rows; the others 50,000) | 0.52 | 19 ms | 15 ms | 20 ms |
| 10 ms | 0.39 | 21 ms | 17 ms | 22 ms |

On the leader, system calls were 35% of the profile and futexes 16%. A longer pause is cheaper, but a fixed
one would hold a lone client, which gains nothing from waiting, to 100 calls a second. So since 1f0abd3 each
write in a round earns 2.5 ms of pause, up to 10 ms at the leader and 5 ms at the gateway. Two runs of each,
alternating, while the load average fell from about 110 to 55:

| | Cores | Strong p50 | Strong p99 | Insert p50 | Insert p99 |
|---|---|---|---|---|---|
| Fixed 5 ms | 0.62, 0.55 | 13.9, 11.2 | 33, 30 | 11.0, 9.3 | 27, 63 |
| By what a round gathers | 0.40, 0.45 | 13.8, 12.5 | 40, 31 | 12.7, 10.6 | 1,000, 47 |

In the run with 1,000 ms, writes stalled once while strong queries went on and no election was held. That
points to the shared disk, but nothing then measured syncs; `tidewater_stream_sync_seconds` now does.

Two things make a round cheaper. **Probes ride on the round's entry**: if it commits, a majority accepted
this leader after the probes arrived, which is what ReadIndex would have asked them. ReadIndex is used when
there is no entry, or the entry is large or has several before it, so that a bulk load or a slow disk
cannot starve the leases. And **a grant gives the timestamp at the probe's arrival**, not that of the entry
it rode on, so the other shards' entries of the same round have usually passed T already.

## Holes in the design, and their mending

**Ticks that feed themselves.** If a tick asked for by a barrier followed the wall clock, it would raise
the next barrier's T, and an idle collection would sync for ever at the rate of its barriers. Such a tick
goes exactly to T. Idle ticks bear whole multiples of 200 ms, so idle shards agree without being asked.

**A snapshot of the past.** The log is trimmed seconds behind what has been applied, but a Raft snapshot
must be the state *at* its index. If applying an entry consulted retry IDs, a replica restored without an
ID that had since expired would apply a duplicate that the others had skipped. So the leader decides
everything first, and entries hold only facts. A snapshot is then today's lists cut at the older timestamp.
Followers keep a list of retry IDs, which a leader indexes when elected.

**Stepping down is not enough for a bad clock.** A leader needs time to be sure, since a stale message
looks like a slow peer, and one stamp from an hour ahead stays in every shard for an hour. Each log message
carries the sender's wall clock. A leader more than 500 ms from the median stamps by the median at once, and
steps down if it is still ahead a second later. That also covers a clock that falls behind. Two clocks that
jumped together used to win at once; see [retries.md](retries.md#clocks).

**A gateway's clock must not matter.** With an expiry from its own wall clock, a gateway ten seconds slow
would have every write refused. Expiries count from the leader's clock, which every reply carries.

**"Refused" across shards.** A call that one shard refuses and another applies has an unknown outcome,
which is the worst answer to give during overload. So inserts wait at the gateway until all their shards
have leaders, and are refused there if any says that it is full. The shard's own limit is a quarter higher,
for calls on their way. Deletes wait for no other shard.

**Late retries by stock clients** were at first judged by their send time alone, for 30 s. That left several holes, and
[retries.md](retries.md) tells what replaced it.

**After `force-recover`**, a gateway [fills its mirror again](force-recover.md), since it may hold writes that the survivor lacks.

## Wrong guesses

Stream nodes first kept sealed writes for three more seconds, for gateways on older views. Once gateways
read their own mirrors that served nobody, yet counted against the 256 MB backlog; c7e3f28 removed it.

The first bug was no race. `m.began, m.barriers = m.barriers[0].began, slices.Delete(m.barriers, 0, 1)`
makes the call before it reads the element, so no barrier ever completed (a4f5911).

## As built at cluster version 38

[The design page](../../docs/design/snapshots-and-leases.md) has the outline. These are its details and special cases.

### Sessions

A read may hide a row that was deleted after its snapshot. Its [session token](../../internal/cluster/readreplica/finish.go) is then that delete's time, so the session cannot see the row again through another gateway.
If a view's frontier has overtaken T, the read is [as of the frontier](../../internal/cluster/readreplica/mask.go).

### Large masks

A count cannot be corrected afterwards, and a search in a neighbourhood that was just taken down loses most of its hits. For these, the query nodes apply the [whole mask](../../internal/cluster/readreplica/exclude.go).
A small mask travels with the request. A query node fetches a large one from the read replica once, and [remembers](../../internal/role/query/sealed/masks.go) which rows it hides.
The next view [inherits](../../internal/role/query/sealed/inherit.go) that, and tests only its new rows.
After a bulk delete, but not under steady churn, the read replica has them do that [in advance](../../internal/cluster/serving/prefetch.go).
