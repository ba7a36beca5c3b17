# Takedown leases

Promise 6: once a delete is acknowledged, no query sent later returns the row, even a bounded one whose
snapshot is older than the delete. Bounded queries send no message, so it is the delete that must wait:
for every gateway to have applied it, or for that gateway's lease to end. The code is `shard/lease.go` and
`snapshot/link.go`, with [revocation](#revoking-a-lease) in `shard/revoke.go` and `snapshot/vouch.go`, and the races are told in `sim/testdata/takedown-*.txt`.

## Why it holds

A gateway counts 1.7 s from when it *sent* a probe, and uses the lease only once its feed has reached the
grant's timestamp N. The leader counts 1.75 s from when that probe *arrived*, and takes N at that same
moment. So a delete on this leader is either at or below N, and in the mirror before the lease is used, or
it waits for this gateway.

A grant leaves only after a majority has confirmed the lead, so its probe was sent before any later leader
was elected. Leases go only to gateways whose registration has committed. A new leader therefore knows
everybody who may hold one, and that each ends within 1.75 s of its election.

The gateway publishes its mirrors before it acknowledges, and a query reads the clock after it arrives.
All this assumes that elapsed time runs at the same rate on every node to within 3%, and keeps running while
a process is paused. It does under SIGSTOP. A suspended machine stops its monotonic clock,
so the gateway [watches the wall clock too](../bugs/bug-101-suspended-gateway.md).

## Holes in the design, and their mending

**A gateway that asks but does not listen.** As designed, a delete waits until the holder has applied it
*or its lease has run out*. Behind a one-way partition, or with a feed that never catches up, the gateway's
probes still arrive, so its lease never runs out and no delete is ever acknowledged. Two rules mend it. A
delete waits only for leases offered before it was applied, so for 1.75 s at most. And a lease is renewed
only if the gateway has applied the feed to the last one's N, so after one such wait deletes are quick
again. The second rule also keeps a gateway that is starting, with a long feed to read, from delaying any.

**Repeats and no-ops.** A retried delete, or a delete by filter that matched nothing, may be acknowledged
while the delete that did the work is still waiting. Both now wait for the next entry, as if they were in
it. That also settles a repeat whose original is not yet committed, and needs no ReadIndex.

**Dead holders make every failover slow**, since a new leader must wait for each. A gateway silent for 2 s
with no lease is struck from the log. One that stops cleanly stops answering first, and then says so.

**A feed that starts again.** If the shard has trimmed past a gateway, the deletes in the gap are only in
the sealed side. The mirror is replaced by one whose floor is above the gap, so older views fail its
interval check and the gateway must fetch a newer one.

## What it costs

With healthy gateways, one more round trip and up to one 5 ms pause. At 2,000 queries/s, with two gateways
and one shard on a busy machine, a committed delete waited a mean of 5.2 and 3.9 ms in two runs
(`tidewater_stream_delete_wait_seconds`). Clients saw medians of 16.0 and 14.1 ms for deletes, against 12.7
and 10.6 ms for inserts. With the load average over 100 the mean was 9.3 ms.

When a gateway dies, deletes stall once. Before leases could be revoked, the longest in 2,500 simulated runs with
one fault at a time was 1.80 s. The worst case is still an election and then a whole lease, when no other gateway
shows the new leader that it may revoke (`takedown-unrevoked-new-leader.txt`).

A slow gateway costs the leader at most 8 MB of feed in flight; the rest is read from the growing segment
when it is due. Gateways that keep up all lack the same piece, which is encoded once.

## Revoking a lease

At [full size](../performance/full-load.md#6-deletes-wait-for-the-worst-gateway) some gateway's network stopped for 0.3 to 2.7 s once or twice a
minute, every delete waited for it, and their p99 was 434 ms against a limit of 150.

| Option | Verdict |
|---|---|
| A short lease | Only a leader renews it, so bounded queries would stop for every election, against promise 9. Not built |
| A short lease that followers renew, sending the keys of deletes that may commit | The gateway would hide rows whose delete then fails, and each follower would need a feed. Not built |
| Strike the late gateway from the log, as a silent one is | It must register again, and a new leader, which no longer knows of it, must hold every delete for the notice. Not built |
| Revoke its lease in the log, and leave it registered | Kept (91591b7). A new leader waits for it as for any other, or revokes again |

**The leader** puts a revocation in its next entry, and waits for that gateway only 135 ms more from when the entry commits.
The gateway is not told. It may use a lease only for a query that *arrives* within 130 ms of a moment when the lease is known to have
stood. A grant proves that for the moment when its probe left, and an idle gateway probes every 100 ms, so a healthy
cluster sends nothing new. A query that finds the proof too old has the gateway ask every replica, and waits for a majority to
vouch or for a barrier, whichever is first. Counting from the query's arrival means that a slow network costs it one round
trip, and cannot starve it. We had planned to ask ahead of time, but replicas answer from memory, and one wait in 130 ms did not seem worth it.

**Why it holds.** A revocation at timestamp E voids the leases whose N is below E, which are just those offered before the leader
applied it. All their probes left before then. A replica vouches only if its log, committed or not, has no revocation of that
gateway above N. A committed entry is on a majority, so no majority vouches for a question asked after the commit. Every proof is
thus of a moment before the leader began to count. Three things could spoil that:

- *Members change.* A voucher names the last roster in its log, and the gateway counts a majority of one roster. Entries before it are
  in all their logs. Those after it, through the next roster, needed a majority that meets theirs.
- *Disks forget.* A replica says nothing until it is serving, and so has [recovered](old-disks.md) all that it acknowledged.
- *Logs are trimmed.* Revocations are kept in memory for 30 s, and in no snapshot. A replica that starts from a snapshot, or has
  forgotten one, will not vouch for any lease older than that.

**Whose fault is it?** The first plan was to revoke whenever a delete had waited 40 ms. But a leader that is cut off from the
gateways alone would then revoke them all, and stop the bounded queries that the long lease is for. Planted as a bug, that breaks
promise 9 at seed 4. So a delete must have waited 30 ms, and some other gateway must then acknowledge a still later entry. That one's
feed must have run unbroken for 500 ms, since after an election or a cut the gateways come back at different times.

**The price.** A gateway whose path to the leader alone has stopped used to answer bounded queries for 1.7 s, while every delete
waited. Now its bounded queries wait with its strong ones, unless a [detour](../cluster/tails.md#one-path-at-a-time) mends the path. And a
shard without a majority stops bounded queries after 130 ms.

### Measured

The standard workload on 100,000 rows, with six gateways. Old and new ran side by side, once each, on a machine whose load
average was about 100 on 32 cores. In the first pair one gateway got SIGSTOP for 0.5 s every 20 s.

| | Deletes, p99 and p99.9 | Bounded p99 | Strong p99 | CPU a query | Revocations |
|---|---|---|---|---|---|
| Pauses, 1,000 queries/s for 100 s: before | 322 and 494 ms | 8.1 ms | 19.3 ms | 1.40 ms | |
| After | 112 and 241 ms | 8.0 ms | 17.0 ms | 1.43 ms | 9 |
| No faults, 2,000 queries/s for 60 s: before | 69 and 128 ms | 36.7 ms | 47.4 ms | 1.07 ms | |
| After | 64 and 102 ms | 25.3 ms | 40.4 ms | 1.06 ms | 5 |

Inserts had a p99 of 94 and 101 ms in the first pair, so most of the 112 is the machine's.

We feared that saturated gateways would lose their leases and collapse sooner. Five pairs of runs at 4,000 queries/s, each on four
shared cores, gave a bounded p99 of 145, 138, 1,159, 205 ms and a collapse before, and of 311, 137, 248, 233 ms and a collapse after,
with 60 to 140 revocations in the runs that held. At 6,000 and 14,000 both collapsed, and the new code answered a fifth to a quarter fewer.
The noise is larger than any difference that these could show.

In 500 simulated runs with one fault at a time, the slowest delete took 0.94 s and the slowest bounded query 23 ms.

[At full size](../performance/full-load.md#9-the-third-30-minutes-passed) deletes then had a p99 of 71 ms, though much else had changed too. Over the 10 s in which a gateway
was killed, their p99.9 was 197 ms.

### Checked

The simulator now asks, whenever a delete is acknowledged or a gateway gets a message, whether any gateway *would* answer without
an acknowledged delete. Two old planted bugs that had needed 235 and 942 seeds now fall to seeds 2 and 1. A quarter of the runs end with 15 s
of short faults at gateways, half of them with a fault at a stream node. The ten bugs planted in the new rules were each caught by
seed 25. The log's own storms check that no majority would testify without the last entry committed.

Somebody who had not written it then read the change, found no way to a deleted row, and found two faults:

- Two stories had said that a delete waits out a whole lease, and we had rewritten them for the new rule. **They were less strict**: four
  mistakes in the length of a lease now passed. Three stories in which nobody revokes catch those again (252f9f3).
- Gateways asked only the catalog's members to vouch. A replica that is being replaced has left the catalog and still votes, so
  losing the leader just then stalled bounded queries for the election (63f2fff).

## As built at cluster version 38

[The design page](../../docs/design/snapshots-and-leases.md) has the outline. These are its details and special cases.

### Granting a lease

A leader [offers](../../internal/role/stream/shard/lease.go) a lease with its answer to a barrier, if the read replica is registered in the log and is keeping up with the feed. The read replica counts it as 1.7 s, and the leader as 50 ms more, to allow for clock drift.
A lease is long enough to outlast a failover, so bounded queries carry on through one. A new leader assumes that every registered read replica holds one.

A monotonic clock stops while its machine is suspended. A read replica therefore counts each step of its wall clock as [time that has passed](../../internal/cluster/shardclient/suspend.go).

### Revoking a lease

1. When a read replica holds up a delete, the leader [logs a revocation](../../internal/role/stream/shard/revoke.go) of its lease. It does so only if another read replica is keeping up, since the fault may otherwise be its own.
2. The leader waits out a notice of 130 ms from that commit, and then acknowledges the delete.
3. The read replica need not hear of this. It may use a lease only with proof, under 130 ms old when the query arrived, that the lease was not revoked.

While deletes flow under steady load, a read replica whose barriers are quick gives a [waiver](../../internal/cluster/shardclient/waiver.go): it makes do with 50 ms until its feed has reached a certain time, and asks for a barrier every 20 ms.
A replica that lacks a delete at or before that time is still bound by its waiver, so the leader gives it only that notice. Leaders pass waivers on to their followers.

A search takes its snapshot last, and the proof is dated from when the search began. A barrier that began since then needs no lease, so a replica without one searches while it waits.

The leader's answers to barriers are normally that proof, when they renew the lease. Under waivers it goes on renewing for a replica whose acknowledgements are up to 100 ms behind. If the leader has been silent for 130 ms, the read replica asks the log's replicas to [vouch](../../internal/cluster/shardclient/vouch.go) that their logs hold no such revocation.
A committed revocation is on a majority, so a majority's word is proof. Bounded queries therefore need a majority of each shard, but no leader.
