# A window for inserts

## The problem

At [the full load](../performance/full-load-with-headroom.md), strong reads and deletes waited 2.4 s whenever inserts were slowed. The limit on inserts was a gate: gateways held them for up to 3 s, and sent them all when it lifted.
A leader then put up to 16 MB in its log at once, and sent that to two followers and nine read replicas. Ticks, grants and deletes come later in the same log and on the same connections, so they waited for all of it.
Any other burst does the same, such as the one after a stall.

## Options

The figures are the simulator's, from `TestABurstOfInsertsFillsTheLinkAndDelaysNoDeleteOrStrongRead`: one shard, five read replicas, and a burst that needs the leader's link for one second. It is at a tenth of full size.

| Inserts in flight | Longest strong read, ms | Longest delete | The burst took, s |
|---|--:|--:|--:|
| No window, as before | 538 | 874 | 1.02 |
| A fixed window of 256 KB | 29 | 27 | 1.40 |
| **What the log has lately committed in 60 ms, and at least 256 KB** | 69 | 93 | 1.08 |

A fixed window is best for the tail, but it is also a limit on throughput. 256 KB in 25 ms is 10 MB/s, and one of four shards takes 23 at 768 dimensions. A prototype's 512 KB had the same fault.

These were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Shrink the window when the feed's delay passes a target, as TCP Vegas does | A busy read replica is late whatever it is sent, so the window would close on a load that the link can carry |
| Take the path's latency from the least seen lately | Under a steady queue that rises too, and the window with it |
| Send deletes on a connection of their own | A feed has no gaps, so a read replica could not apply them early |
| Pace inserts only at the leader | 3 s of held inserts would wait there past their deadlines, and end as unknown instead of refused |

## The design

- **The window counts from proposal to the read replicas,** by the faster half of those that hold leases. One that is silent for 250 ms is left out, and no committed entry counts for longer than that.
  With one, two and four of five replicas paused, half a second's inserts took 0.56, 0.54 and 0.82 s.
- **It widens for a slow disk or a long path,** to twice the time taken by entries that had no queue ahead of them.
- **Followers keep the rate too.** With a new leader starting from the least window, the slowest insert after a hand-over took 109 ms in place of 69.
- **The leader asks for acknowledgements** with the feed's `Urgent` flag, which earlier releases obey. We first lowered the replicas' own threshold, which stalled a window that was smaller than it.
- **Gateways release held inserts by slow start,** which only large ones had. With 50 allowed in each half second and twice that offered, 44 to 53 applied in each. Without it, 39 to 122 did.

## On the rig

These runs had the real bytes: three shards on three stream nodes, four read replicas, 10,000 rows of 768 dimensions a second, and links of 130 MB/s with one queue each. The builds took turns on nine cores, of which seven were busy.

    rig --scale 6 --dim 768 --rows 60000 --gateways 4 --shards 3 --streams 3 --query 2 --index 2 0=cap:130 0=store:5,10,100 \
        2=phase:calm 8=phase:burst 9=burst:4,0.5,inserts 13=burst:4,0.5,inserts 17=phase:limit 17=limit:2 36=end

| p99 in ms: strong, delete | Calm, 6 s | Two bursts of inserts | While inserts are slowed |
|---|---|---|---|
| Before; a store with no delay, and `limit:4` | 146, 128 | 595, 808 | failed, 3,954 |
| The window and slow start; the same | 139, 151 | 436, 423 | 269, 277 |
| Before | 122, 141 | 1,560, 1,400 | 1,286, 1,268 |
| The window and slow start | 46, 57 | 264, 291 | 160, 226 |
| And gentle seals | 140, 149 | 131, 159 | 180, 223 |

Each line is one run, and the calm phase is too short to compare. **No run met the limits.** With the window alone, the worst waits came about every 3 s, with the seals.
A seal of over 16 MiB went to the store at full speed, because we had taken that size for a bulk load. It is now [spread out](../../internal/storage/blob/gentle.go) too, unless the node has had no delete or search for 2 s.
The frontier was then 0.5 to 1.1 s older, and inserts were slowed for 21 s in all instead of 15.

## A hazard that the prototype had

Deletes now overtake inserts at the leader after every stall. An insert that is under 200 ms old counts as racing a delete, so one could have brought back a row just after its delete was acknowledged, as in [bug 490](../bugs/bug-490-insert-stalls-under-0-2.md).
Marking such inserts `Strict` would refuse ordinary races, and the gateway would have to be told, or it would date the next attempt afresh.
Instead an insert [goes ahead](../../internal/role/stream/shard/keyorder.go) of any later delete of one of its keys. Each key then sees the order that it saw before. The simulator catches the planted bug.

## What is left

- Staged inserts, of over 4 MiB, are outside the window. A delete still waits behind up to 16 MiB of them, and behind a whole one in the feed.
- A burst takes 6% longer on a full link.
- A bulk load through one shard on loopback is no slower, to the nearest second. In two turns each, 600,000 narrow rows were ready in 5 s with and without the window, and 120,000 wide ones on a disk in 5 or 6. It has not been timed across a network.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Backpressure

Inserts give way first, so that takedowns keep working. Deletes [overtake](../../internal/role/stream/shard/queue.go) the inserts that are waiting.

A leader has a [window](../../internal/role/stream/shard/window.go) for the inserts that it has proposed and that the faster half of the read replicas has yet to apply.
The window is what the log has lately committed in 60 ms, so ticks, grants and deletes wait about that long at most on a full link. A stalled read replica does not close it, and staged inserts do not count.
An insert that waits for the window [goes ahead](../../internal/role/stream/shard/keyorder.go) of a later delete of one of its keys.

Checks of partial updates and conditional writes have a budget in each round, and plain writes overtake those that exceed it.

| Condition | Effect |
|---|---|
| A majority of the replicas' disks lacks [room](../../internal/role/stream/shard/room.go) | Inserts are refused |
| The shard holds its limit of unsealed rows | Inserts are refused |
| The shard holds its separate [limit](../../internal/role/stream/shard/backlog.go) of unsealed deletes | Only small deletes are taken |
| Sealing or compaction is [behind](../../docs/design/handoff-and-compaction.md#the-budget) | The leader [asks the gateways](../../internal/role/stream/shard/throttle.go) to hold inserts back, and they [release them gradually](../../internal/cluster/shardclient/slowstart.go). The limit lapses after 5 s unless the coordinator renews it |
