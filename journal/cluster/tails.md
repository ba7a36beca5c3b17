# Where the slowest searches came from

On 48 small machines no rate had met the 80 ms limit, and [we blamed](../performance/scaling.md) the network and the
barrier. Before paying for the full-size run we built a half-size model with larger machines: three
gateways of 8 cores, four stream and seven query nodes of 4, four shards, 5 to 14 million rows. Each
figure is from one run, as the p99 of five-second intervals.

At 8,000 queries a second the best intervals were now 33 ms strong and 17 bounded, with no change to the
code. So machine size mattered more than anything we had tuned. Two faults of our own remained.

## Writes were slow, and bounded searches were not

At 16,000 a second, strong searches and inserts had a p99 of 110 ms, while bounded searches through the same
gateways had 30. Whatever it was held up feeds and barriers, and nothing else.

| Guess | Test | Result |
|---|---|---|
| The disks | The histogram of syncs | 99% were under 16 ms |
| BBR, whose window is small when round trips jitter | Echoes under BBR and CUBIC side by side, under load | The same: p99 of 9 to 33 ms |
| Other guests on the hosts | Steal time | 9 to 13% on two gateways, but bounded searches would suffer too |
| A lock | Reading what runs under the follower's | Yes |

With each view a gateway forgets two seconds of keys from its mirrors, and it did so under the lock that
every feed, write and barrier takes. The mirrors have locks of their own, so it now does that outside.
Quiet intervals fell from 110 ms to between 42 and 50 strong, and inserts from 108 to 36.

## Half a second, whenever regions were rewritten

Growing rows are filed under each view's cells, and the first search of a view did the filing, while all the
others waited. A row whose region has been rewritten must be routed again, so during compactions every
level had a p99 of 350 to 550 ms. A gateway now files them before it lets searches see the view, on all shards
at once, unless nobody searched the last one. Intervals with compactions then showed 70 to 160 ms, though at
twice the rate, on gateways that were over half busy.

## A wake-up for each reply

A search woke for every node's reply, and that was 43% of the time that goroutines spent waiting for a
processor. It now wakes for the last reply, or for a failure. This went in with the other two, and was not
measured alone.

## What the model could not show

At 16,000 a second it took in 38,000 rows a second, which is its whole catalogue every few minutes. New rows and
popular queries gather in the same cells, so a search met thousands of growing rows, that became half of a
gateway's work, and after two minutes the gateways were saturated. The same writes are a thirtieth as dense
among 300 million rows. We stopped there, rehearsed the faults at 7,000 a second, and went on to full size.

## One path at a time

In the first two [30-minute runs](../performance/full-load.md), strong searches and writes stalled for a second soon after a query node was
killed, though query nodes are on no write path. We read the code for a cause, and found none.

| Guess | What we found |
|---|---|
| A send or a dial blocks on the dead node | Sending only queues, and each connection dials on its own goroutine |
| Stream nodes react to the membership, or to a view that moves regions | They take only the floor from a view |
| Sealing stops, and the logs fill | The backlog was at most 5 s of writes. The limit is about two minutes' |
| It needs only load | At 1,500 queries/s on one machine we killed a query node and paused another. The worst strong p99.9 was 43 ms |

The answer was in the checker's [tables of stalls](../performance/full-load/second-30-minutes-check.txt), once its three gateways were
laid side by side. At the second run's kill, one gateway's strong searches stopped for 1.00 s. Its bounded searches ran
on, so it was alive and could reach the query nodes. The other two gateways' strong searches ran on, so every leader was
alive and committing. Only the path between that gateway and one leader had stopped, and every delete waited for it.
Nor was it special: deletes stalled for about a second twelve times in that run. Of all stalls of 0.45 s or more:

| What stopped | So what had stalled | First run | Second |
|---|---|---|---|
| Strong searches at one or two gateways, and no bounded ones | Paths between gateways and a leader | 5 | 27 |
| Only deletes | Something at a gateway that we did not watch | 6 | 6 |
| Everything at one gateway, but nobody else's deletes | The path from the checker to that gateway | 2 | 6 |
| Bounded searches, and everybody's deletes | A whole gateway. One in each run was killed | 3 | 7 |
| Strong searches at all three | A shard. Our faults are among these | 5 | 2 |

So we had been wrong to say that some machine's network stops. It is mostly one pair's, and nearly always for 0.5 or 1.0 s, even on
the checker's own connection, which uses none of our transport. **We do not know why.** A kill sets off loans, which may make it likelier,
and two cases cannot show that. But the rest of the network works meanwhile, and searches already make use of that by hedging.

| Option | Verdict |
|---|---|
| A second connection to the leader | As far as we know it would share the first one's tunnel |
| Move the lead | The gateway's stall is over by then, and every gateway has paid for it |
| Followers feed gateways, and pass on their writes | New cases in the leases and retries, where a mistake breaks a promise |
| Send everything by two paths | Three times the messages, always |
| Number the messages, and send them through a third node when acknowledgements stop | Kept. It lies wholly in the transport |

The [detour](../../internal/net/transport/detour.go) keeps the order and repeats nothing. That matters: a gateway counts refusals to
know that a write did not apply, and a repeated refusal would fool it. Acknowledgements ride on the messages that go the other way.
After 20 ms without one, a small scout goes by the same path, and 15 ms later by every relay. Messages are sent
again only through a relay that has brought an answer. Our first design sent them blindly, and on paper a leader whose own
network paused would have queued 50 MB for its followers. A peer that wakes from a pause can answer a relay first, so the
direct path gets a last 8 ms. The first test found a bug: scouts along the detour put off for ever those that look for the way back.

We cut one gateway's path to a leader for 1 s in every 5, at 1,500 queries/s. The two builds ran side by side for 30 s, at a load average
that fell from 200 to 155 on 32 cores:

| p99, ms | Strong | Inserts | Deletes | Strong, in the two quietest intervals that had a cut |
|---|---|---|---|---|
| Before | 1,024 | 809 | 1,379 | 645, 994 |
| With detours | 135 | 170 | 183 | 40, 69 |

With no fault, at 3,000 queries/s, the gateways and stream nodes used 61.0 s of processor time against 60.1, and took no detour. Starved of
processors they took about 200 in half a minute, and did no worse than the old build. A bulk load cost stream nodes 12% more, with
every feed being copied, so a flow above 40 MB/s is no longer kept, and has no detour. The cost was then 0 to 11%, in noisy runs.

A gateway that is split from a leader now carries on, so `gateway-readiness` failed, since it expects that gateway to say that it is not
ready. That step now forbids detours too, and someone who had not written the change found it as strict.

## Bursts

| What left at once | Now |
|---|---|
| For a replica that catches up, an 8 MB snapshot and 24 MB of entries, for each shard | They have a lane of their own, and a throttle |
| For a gateway that catches up, 8 MB of feed for each shard | The throttle, after the first megabyte |
| Loans, a megabyte at a time | The throttle, while the lender is being searched |
| Seals | [40 MB/s](../performance/full-load.md), as before |
| Parcels and new regions from index nodes, and reads from the store | Unchanged. Their senders serve nothing urgent, and a slow query node is hedged |

A throttle alone would have made catching up worse. While a dead node's replicas are being replaced, each of its shards needs both
survivors for every commit, and one's acknowledgements shared a connection with the entries that it was sending the other for a different shard.

A fixed rate would cap a bulk load, so the [throttle](../../internal/net/transport/throttle.go) allows 48 MB/s or four times a connection's
recent flow, and leaves loopback alone. Forced on there, it made a load of 3M rows take 15.4 s against 14.5, and 37.0 against 35.8 on a busier machine, side by side.
Two earlier loads of 5M rows, run in turns, took 35 and 24 s against 24 and 22.

**One machine cannot show the gain**, since loopback loses nothing. [The third 30-minute run](../performance/full-load.md#9-the-third-30-minutes-passed) had the throttle and
detours, and passed, but much else had changed too. One machine did show something else. When a stream node woke from a pause
with writes at 20 MB/s, strong searches stalled for 100 ms, both before these changes and after. We suspect the time that a leader takes to
encode 24 MB. Two trials of a smaller window were lost in the machine's noise, and it stands. Log replicas are still not evened out after a fault.

## As built at cluster version 38

[The design page](../../docs/design/fan-out.md) has the outline. These are its details and special cases.

### Choosing nodes

A call costs about as much processor time as searching 40 cells, so the gateway [covers](../../internal/cluster/fanout/assign.go) the regions with as few nodes as it can, by greedy set cover.

- An approximate search [leaves out](../../internal/cluster/reader/prune.go) a node that has only a few unlikely cells.
- A [load score](../../internal/cluster/fanout/load.go) steers reads away from busy nodes, above all those with one core.
- A node's [price](../../internal/cluster/fanout/price.go) multiplies that score by up to four. It rises for as long as the node answers later than the rest, so a slow or popular machine sheds work before it builds a queue.
- A node that has just [failed or fallen silent](../../internal/cluster/fanout/health.go) is passed over, as is one whose [link stays slow](../../internal/cluster/fanout/slowlink.go).
- For wide vectors or a large limit, the likeliest node is asked first. Its last row gives the others a [distance bound](../../internal/cluster/reader/ceiling.go).

### Hedging

Each gateway judges the query nodes by its own calls. A search's request is late after 20 ms, and is then [also sent](../../internal/cluster/fanout/hedge.go) to the other holders of its regions.
The answer comes from the first node or from those backups together, never from some of each. A node that is twice as late, or is silent while others answer, is passed over for 30 to 500 ms.
A node whose replies [stop](../../internal/cluster/fanout/stopped.go) is hedged after 20 ms even when the delay has risen, and then gets one call at a time until it answers.
Counts and scans are late after 250 ms, but are hedged as early as searches on a node that has lost a hedge by far.

Four rules keep hedges from doubling an overload.

- A gateway earns one hedge for every 20 calls. That of a silent node is free.
- A node that still answers is not hedged if its backups are being passed over too.
- The [delay](../../internal/cluster/fanout/health.go) follows four times what the quickest third of the calls take, up to 200 ms. One slow node cannot move that.
- A gateway that hears from nobody, with most of a wide fan-out unanswered, supposes that it is itself behind, and waits longer.

The coordinator does not see slow reads. It [stops waiting](../../internal/role/coordinator/planner/lag.go) for a node that is slow to load views, and moves the regions of one that cannot load them.
