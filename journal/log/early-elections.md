# Early elections, and a shorter notice

## The problem

A strong read waits for every shard's leader, and a delete for every read replica. Stopping one stream node for 150 ms every 4 s therefore set the p99 of strong reads and writes at 160 ms or more on [the rig](../../docs/rig.md).
Raft replaced a leader only after 500 ms, and a revocation took about 180. To keep a p99 under 60 ms, such a stop must cost under 100.

Unless they say otherwise, figures are the simulator's, from `stall_test.go` with one seed: three shards, four read replicas, 400 calls a second, hops of up to 0.5 ms and syncs of up to 2.

## Options

| Option | Verdict |
|---|---|
| Shorten Raft's timers for all | Every idle shard would send heartbeats every 15 ms, and every busy host would hold elections. Not built |
| A read replica whose probe is late tells the followers, which ping the leader | It works at any load, but needs two more messages, and a leader cannot excuse itself before a large write. Not built |
| **A busy leader promises a message every 15 ms** | Kept. Its appends are nearly all of those messages, and a shard with under 60 calls a second behaves as before |
| Strong reads ask the followers | It does nothing for writes, and weakens the snapshot that a read reports. Not built |
| Strong reads by lease | Promise 2 would rest on clocks. Not built |

## What each part gains

The longest call, in ms:

| | Strong | Insert | Delete |
|---|--:|--:|--:|
| A leader is killed: before | 472 | 472 | 472 |
| With early elections | 60 | 54 | 56 |
| Leaders stop for 150 ms: before | 156 | 150 | 156 |
| With early elections, unannounced | 175 | 187 | 189 |
| And announced to the read replicas | 68 | 57 | 61 |
| A lead is moved: before | 34 | 31 | 31 |
| Announced | 13 | 8 | 10 |
| A read replica stops for 300 ms: before | 14 | 10 | 185 |
| With waivers | 16 | 12 | 105 |
| A leader and a read replica stop together: before | 307 | 301 | 276 |
| With early elections | 50 | 53 | 241 |
| And waivers | 69 | 50 | 142 |

An election that is not announced is worse than none, since the read replicas wait 200 ms before they look for a new leader.

## Needless elections

A follower waits for 15 ms, three times the jitter of the third worst of its last ten seconds, four syncs and three round trips, and at least 45 ms. It counts no silence while it is late itself.
With every stream node stopping for an average of 12 ms eleven times a second, three seeds held 4, 3 and 3 elections in 15 s without the term for jitter. With it, eight seeds held none.
An election after which the old leader is back within 40 ms adds 25 ms to the wait, then 75, then 175.

**A leader may wake between the pre-vote and the vote.** The candidate's term unseats it, while the other follower is loyal again and ignores the request. That cost 560 ms in the simulator.
A follower that has lately suspected now answers, and stands at once if it refuses. We first let only a willing one stand, and on the rig one that counted as slow left its shard leaderless for 470 ms.
The same happened when both followers counted as slow, so an unwilling one now stands after 20 ms.

## Full links

**The first version made the rig collapse,** with a strong p99 of 5 s against 160 ms before. An election left one node with two leads, which its capped link could not carry. Its beats were then late, which caused more elections, and the rule for slow leaders sent three leads round together.
The rule that spreads leads never fired, since a shard at the rig's scale did not count as busy. That now takes 2 MiB a second, not 8.

So the winner hands a busy lead back as soon as its predecessor wakes. The table has the strong p99 and the longest strong read, in ms, with each leader stopped in turn.

| A link carries this many leads | 1.3 | 1.7 | 2.2 | 3 |
|---|---|---|---|---|
| No early elections | 339, 466 | 251, 295 | 180, 237 | 162, 219 |
| Handed back once the predecessor is level, or after 300 ms | Calls failed | Calls failed | 551, 578 | 82, 237 |
| Handed back at once | Calls failed | 1,162, 1,322 | 123, 179 | 187, 334 |
| And the backlog sent only once | 1,631, 1,916 | 269, 379 | 88, 138 | 37, 87 |
| And a slow hand-back suspends early elections | 534, 610 | 223, 329 | 156, 241 | 37, 87 |

The fourth row mends an older fault. A follower that wakes answers all its heartbeats together, and Raft repeats its probe for each. The filter for that looked at the follower's state after the whole batch, by when it was no longer being probed. One wake cost 1.5 MB for 80 KB of entries.

**Early elections pay only where a link carries well over two leads.** Below that, the last row bounds the harm, but the first elections still cost more than the stall. At 2.2 it gives up part of a gain.

## The shorter notice

The notice was 130 ms only because an idle read replica probes every 100.

| Option | Verdict |
|---|---|
| 50 ms for all | Half of an idle replica's bounded reads would first ask for vouchers, and half of its inserts would check for bans. Not built |
| A short notice as a property of each lease | A new leader does not know which kind it has inherited, and a read replica often stalls together with the leader. Not built |
| **A waiver up to a time in the log** | Kept. A replica that lacks a delete at D has not passed D, so any waiver through D still binds it. That needs no clock, so leaders can pass waivers on unlogged |

Leases also hid [brief stalls of an insert](../api/stalled-inserts.md) in its gateway, which 50 ms no longer does. So a leader now treats an insert as lapsed if it is 40 ms old and its gateway has just been revoked.
The simulator catches four planted bugs in waivers with its first seed. Its usual storms missed one of them in 30 seeds, since their load is too light.

## On the rig

Six shards, nine gateways and a store of 30 to 130 ms, with a stream node stopped for 150 ms about every 4 s. Each row is one run of 40 s, on nine cores of a machine that was otherwise overloaded.

| p99, ms | Strong | Session | Bounded | Insert | Delete |
|---|--:|--:|--:|--:|--:|
| Links of 400 MB/s: before | 130 | 39 | 19 | 118 | 131 |
| After | 69 | 19 | 17 | 53 | 68 |
| Links of 200 MB/s: before | 156 | 51 | 28 | 146 | 177 |
| After | 174 | 55 | 56 | 129 | 137 |

At 200 MB/s, seals' uploads filled every stream node's link for 3 to 4% of the time in both builds, and that set the p99. Those runs came before the uploads were spread out.

One later run each of `stolen` and `failover`, at 200 MB/s and beside a load average of 280, **missed their limits**.

| | Strong | Insert | Delete |
|---|--:|--:|--:|
| p99 while stream nodes stop | 123 | 100 | 118 |
| While gateways stop | 345 | 272 | 303 |
| While query nodes stop | 119 | 136 | 138 |
| Longest call after each of four moves | 20, 16, 15, 165 | 23, 20, 15, 144 | 24, 21, 22, 163 |
| After a kill, where the election took 55 ms | 396 | 355 | 350 |
| After a pause, with both followers unwilling | 535 | 707 | 759 |

Leaders' messages were often late when no stream node was stopped, and the stalls while gateways stopped came with leaders yielding for slow links. We infer that seals still filled the links: an upload is spread out to 40 MB/s, and the rig scales its cap to 20.
A full link delays a leader's beats too, and caused one needless pair of elections in `failover`. Asking followers would not help with that, since their links are as full.

## As built at cluster version 38

[The design page](../../docs/design/log.md) has the outline. These are its details and special cases.

### Early elections

Every strong read waits for every leader, so a busy shard does not wait half a second for one that has stalled.

1. A leader that has taken 60 calls a second for 2 s [promises](../../internal/role/stream/shard/beat.go) its followers a message every 15 ms, and names the heir with least to send. It promises none while it logs a large write.
2. A follower [suspects](../../internal/role/stream/shard/watch.go) it after 45 ms of silence. It waits longer if it has measured scheduling delays, slow syncs or long round trips, or if recent elections did not help. Once the other follower suspects, it no longer allows for delays and round trips.
3. Once both followers suspect it, the better log, or else the heir, [wins](../../internal/storage/raftlog/suspicion.go) an ordinary Raft election.
4. Any new leader announces itself to the read replicas, which turn to it at once.
5. If the old leader wakes, it [gets a busy lead back](../../internal/role/stream/shard/spread.go) as soon as it has caught up, since the winner's link may not carry one more for long. One whose messages have become [late](../../internal/role/stream/shard/transit.go) does not. A node whose link has proved too full waits 250 ms longer the next time.

No promise but recovery depends on these timings. `tidewater_stream_leader_stalls_total` counts the suspicions, and [the journal](early-elections.md) has the measurements.
