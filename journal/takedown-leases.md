# Takedown leases

Promise 6: once a delete is acknowledged, no query sent later returns the row, even a bounded one whose
snapshot is older than the delete. Bounded queries send no message, so it is the delete that must wait:
for every gateway to have applied it, or for that gateway's lease to end. The code is `shard/lease.go` and
`snapshot/link.go`, and the races are told in `sim/testdata/takedown-*.txt`.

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
a process is paused. It does under SIGSTOP. A virtual machine that is frozen along with its monotonic clock
breaks the assumption, for up to 1.7 s after it thaws.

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

When a gateway dies, deletes stall once. The longest in 2,500 simulated runs with one fault at a time was
1.80 s. The worst case is one process that is both a shard's leader and a gateway: an election and then a
whole lease, which the story `takedown-new-leader.txt` holds between 2 and 2.9 s.

A slow gateway costs the leader at most 8 MB of feed in flight; the rest is read from the growing segment
when it is due. Gateways that keep up all lack the same piece, which is encoded once.
