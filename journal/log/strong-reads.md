# What a strong read pays over a bounded one

## The problem

At the full load on real machines, with no leader badly stolen, a strong read took 42 ms at the gateway and a bounded one 29. With one such leader they took 66 and 35.
A round trip between healthy machines was 2 to 4 ms. The gateways' stages, and the code, give these waits in turn.

| Wait | Typical, ms | Why |
|---|--:|---|
| The gateway's next round of requests | 2.7 | One every 5 ms |
| The last of six leaders' next rounds | 8.6, by arithmetic | One every 10 ms, at any phase |
| Two hops, a commit, and a burst of nine copies of the entry | The rest of a grant's 27 | |
| Every feed reaching T | 4.4, or 12 with a stolen leader | It should have been nearly nothing |

## Options

| Option | Verdict |
|---|---|
| **Take T from each shard's first grant after the probe** | Kept. A barrier was made of the latest grants. By the time the slowest leader answered, the others had named later times, which it then had to tick to. So every read made two trips through it |
| **Rounds come sooner when they carry more than 16 writes** | Kept. About every 5.7 ms at the full load, and as before up to 1,600 writes a second on a shard |
| **No linger after a write of 16 KB on the log's lane** | Kept, and not timed by itself. The reply often followed its feed by microseconds, and then waited a millisecond |
| Followers confirm the term to the gateway, for one round trip | Every feed must still pass T, which takes a leader's next round and its commit. So it saves only one commit, about 4 ms, for half as many packets again. Not built |
| All leaders' rounds at the same moments | The wait falls from 8.6 ms to 5 plus the spread of the probes' arrivals, which is 2 or 3. Not built |
| Read a stalled shard from its followers, at a time of its own | The reported snapshot could be below an acknowledged write, and it does nothing for writes. [Moving the lead](stolen-leaders.md) helps both. Not built |
| Acknowledge a write only once every shard has passed it, and read at the lowest shard's time | A strong read would need no leader and no clock. But every write would take another round, and wait for a shard that it does not touch, even one without a majority. Not built |
| Zeros written ahead of the log, to spare the file system's journal | A sync took 1 to 2 ms on most hosts. Not built |

## What each gains

The first by itself, in the simulator with one seed: six shards, seven read replicas, 1,000 calls a second, and one leader stopped at random for 10 s of 15.

| Strong p99, ms | Calm | Stopped 20% of the time, 10 ms at once | 50%, 5 ms | 50%, 12 ms |
|---|--:|--:|--:|--:|
| Before | 23 | 42 | 43 | 50 |
| After | 23 | 38 | 38 | 44 |

All three, on the real machines. The columns are two short trials a quarter of an hour apart, on hosts whose stolen time differed, and the second build had others' changes too.

| Mean of the middle half, ms | Before | After |
|---|--:|--:|
| A strong read's grant | 26.9 | 18.7 |
| Its wait for the feeds | 4.4 | 1.1 |
| An insert's commit | 24.6 | 18.6 |
| A delete's wait for the read replicas | 28.7 | 13.8 |
| **Busy cores on the six stream machines** | **8.2** | **11.1** |

So quicker rounds cost three cores of the 24 that those machines have.

A leader also took its pace from the busiest node that it sent to, so one stolen gateway lengthened the rounds of all. A typical commit took 14 ms while the leaders' pressure was near 0, and 19 to 21 while it was near 1.
It now goes by its own processors. That is not timed, and it sends more packets to gateways that are short of time.

## Seals beside the log

A lead sends 50 MB/s at the full load. For a fifth of a second in each interval its seal added 40 to the store and 48 to an index node, and a node with two leads wrote both their seals.

- The store's copy is not needed until the delta has been built, so it now takes a third of the interval, and the index node's a sixth. That is about 48 MB/s together.
- A leader whose node has other busy leads names a follower to write its seals.

We ran the rig on a 32-core machine with `--scale 2 --dim 64 --gateways 7 --rate 500 --soak` and stream nodes capped at 150 MB/s. The builds took turns. The new one had all the changes above, and [no hand-back to a delayed leader](stolen-leaders.md#three-faults-that-the-logs-showed).
The machine waited for its host for 78, 11 and 21 core-seconds with the old build, and 16, 4 and 5 with the new, which flatters the new one.

| Strong reads, ms | Before | After |
|---|---|---|
| No fault: median | 10.8, 8.1, 7.9 | 7.3, 5.9, 6.7 |
| p99 | 231, 162, 184 | 109, 37, 85 |
| A leader paused for 9 s of 14: p99 | 478, 400, 251 | 256, 216, 99 |
| 100 ms of delay on a leader for 6 s of 8: median | 330, 308, 213 | 116, 92, 52 |
| p99 | 1,039, 583, 637 | 378, 430, 385 |

**Both builds are far over the limit there.** Bounded reads had p99s of 12 to 261 ms with no fault, so the machine's cores were part of it. Calls were slow for as long as a node had two leads, which that cap hardly carries.
An earlier try with all of the full load's bytes used 24 to 31 of the 32 cores, and collapsed with both builds.

## The rig's own scenarios

b6f58287 and 0234b002 took turns three times on a 32-core machine, with fresh seeds and two rigs side by side. The later build has others' work too, on seals and hedging, so the gain is not all from this entry.
The machine waited for its host for 18, 3 and 57 core-seconds with the old build, and 5, 3 and 3 with the new. The phases of `stolen` were cut to between 20 and 26 s, which is about six stops each.

| ms | Before | After | Limit |
|---|---|---|--:|
| Strong p99, with no fault | 122, 39, 53 | 24, 39, 25 | 60 |
| While stream nodes stop | 32, 21, 78 | 24, 29, 35 | 60 |
| While gateways stop | 82, 41, 57 | 23, 13, 15 | 60 |
| While query nodes stop | 70, 102, 62 | 52, 33, 38 | 60 |
| The worst p99 of a write in those phases | 102, 92, 70 | 62, 93, 47 | 120 |
| The longest strong read or insert at each of twelve moves of a lead | 18 to 157; seven missed | 16 to 31 | 50 |
| At a kill | 118, 72, 75 | 51, 75, 73 | 150 |
| At a pause | 88, 65, 92 | 64, 71, 50 | 150 |

**The new build met every limit in those cells.** Session and bounded reads stayed under 25 ms. `failover` does not judge the p99 of its phases, and in one run that of the pause was 114 ms for strong reads and 168 for deletes.
It runs at the rig's usual rate, and not at 70% of the highest. `steady` and `calm` were not run.

## Fewer copies: not built

The real stream machines sent 140 MB/s with two leads, and were then seldom the machine that a slow call waited for. Index machines of the same size sent 300. So with seven read replicas their links are not what binds. With ten, [three leads filled one](stolen-leaders.md#the-first-window).
With one lead on each node, feeding the read replicas from followers would move the bytes and not reduce them.
