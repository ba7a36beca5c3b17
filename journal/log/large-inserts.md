# Large inserts, and capacity for deletes

## The problem

A request may be 64 MiB. Five inserts of 60 MB, one at a time on a healthy shard, caused 6 elections in one run
and 12 in another. Deletes also shared every queue with inserts, so a client that could write could delay takedowns.

## The cause

There were four suspects: work on the Raft goroutine, heartbeats queued behind the entry on the link, the sync, and the
feed. We logged every step of the Raft goroutine over 40 ms, and every sync over 100 ms. Fourteen of the leaders' steps took
from 0.48 to 1.08 s, and a follower campaigns after 0.5 s. Syncs took at most 0.33 s, and run on another goroutine.

The insert was one entry. In one step the leader encoded it into a buffer that grew as it filled, cloned it, and then copied
it three more times for each follower. In a later step it encoded it again for the feed, and copied that for each gateway.
All of this was fresh memory. We did not measure the link separately, since the steps alone explain the elections.

Reading the code showed two more faults. The gateway repeated an attempt after 0.6 s, and the leader its feed after 0.3 s,
whatever their size, so a large write could be sent again while its first copy was still on its way.

The earlier tests missed all this because the largest insert in the fault suite is 2 MB, and in the simulator
encoding takes no time.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Lower the limit, or lengthen the election timeout | Stock clients send such requests, and promise 9 needs the short timeout |
| Split the call into several writes | A reader, a seal or a failure could see part of it |
| Keep one entry, copy it less, and move heartbeats to another lane | The time still grows with the size, and a delete still waits for the whole entry |
| Split the entry into consecutive fragments | A delete still waits for all of them |
| Stage it in chunks of whole rows | One row can be many megabytes |

## What we chose

**An insert over 4 MiB is staged.** The leader copies the bytes that it received into the log, 2 MiB in each entry, beside
the ticks and other writes of that entry. A last entry judges the write and gives it its timestamp, and only then do
replicas decode and apply it. One insert is staged at a time. An entry with no chunk discards what was staged, so a new leader
needs no special case. A snapshot holds no chunks, so the log is never trimmed between a first chunk and the last entry.

**Requests and feed pieces of 8 MiB or more** are encoded once, on a goroutine of their own, and use the lane that catches
up late replicas. Their timeouts grow by a second for each 20 MiB.

**Inserts have their own limit at each queue.** A gateway has at most 32 MiB of small inserts, and as much of large ones,
unanswered by a shard, plus the one that crosses the line. Deletes have the first claim on the fast lane. A replica's inbox and the
leader's queue count each kind separately. The leader adds an insert only while less than 16 MiB is uncommitted, and deletes go past the
inserts that wait. Neither has been acknowledged then, so either order is correct. A write's size now counts the text of its
deleted keys, which it had left out.

## Results

With the same logging, the five inserts caused no election, no step over 40 ms and no sync over 100 ms.

We then sent inserts of 1,000 dimensions for 12 s through one gateway, while another client deleted one key at a time. The
cluster and the clients shared four cores. Each line is one run.

| Load | Version | Inserts applied | Delete p50 | Slowest delete | Elections |
|---|---|---|---|---|---|
| 57 MiB, 1 client | before | 15 | 9 ms | 1.90 s | 2 |
| | after | 21 | 18 ms | 0.45 s | 0 |
| 57 MiB, 6 clients | before | 19, and 1 unknown | 1.01 s | 1.89 s | 0 |
| | after | 27 | 0.17 s | 0.58 s | 0 |
| 2 MB, 32 clients | before | 1,575 | 0.61 s | 0.87 s | 0 |
| | after | 1,468 | 0.21 s | 0.40 s | 0 |

The last load applied 7% fewer inserts, which may be the price of the smaller window.

## A backlog of staged inserts

One seed of `TestStagedInserts` broke promise 9: an insert through a healthy gateway took 1.66 s, just after another gateway
had resumed from a pause of 10 s. The seed passed again once an unrelated change had moved the schedule, so we replayed it on the
old code and printed the leader's queue. The resumed gateway had put about 160 large inserts in it, and the leader staged them in order
of arrival. Each took about 11 ms, because every chunk paid the pause between rounds, which exists only to let small writes gather.

The tests had missed it because it needs a long pause, a heavy load and few shards in one seed. Another 400 seeds did not show it.

We replayed the same schedule up to the resumption, and changed the policy from there on.

| Policy | Result |
|---|---|
| Gateways take turns | The healthy gateway's slowest insert took 0.11 s, but one sent through the resumed gateway a second later took 1.82 s |
| No pause after a chunk while another large write waits | The backlog was gone in about 0.1 s, and no timed call took over 60 ms |
| Both | The same |

Our first guess, that unfairness was the whole cause, was therefore wrong. We kept both changes, since turns still matter when the disk
sets the pace. A lone large insert is paced as before, and the 16 MiB limit on uncommitted inserts still bounds what a delete waits behind.
We did not try serving the newest first, which would starve the oldest inserts of a steady bulk load.

## What is left

Large deletes [are now staged too](../reviews/review-of-retries-and-limits.md#large-deletes).

- The feed has no gaps, so a delete that commits just after a large insert waits for that insert to reach the gateways, or for their leases.
- A call is still tried for only 5 s, so on a slow link the largest insert may end with an unknown outcome.
- The simulator stages only inserts of a few rows, in tiny chunks. See [the review](../reviews/review-of-retries-and-limits.md).
