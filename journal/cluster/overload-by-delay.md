# An overload ends when its cause does

This continues [the first entry on overload](overload.md). The load in these trials came from a small open-loop Go program with gRPC's default windows and no retries.
It timed each call from when it was due, and sent 100 takedowns a second on the same connections.

## One client and its window

[Bug 1440](../bugs/bug-1440-a-burst-from-one-go-client.md) has the cause. We weighed four cures.

| Option | Why not |
|---|---|
| Limit a connection's concurrent streams | The queue moves into the client, where a takedown waits behind searches and nothing can refuse the excess |
| Charge a reply its true size, in place of 16 KiB | It moves the failure to a burst about four times larger, and does nothing for large replies |
| Give our own Go client a large window | It hides the fault from us, as the benchmark's did, and helps no stock SDK |
| Never slow the reading for a reply that awaits a window, and evict a read's reply without closing its connection | Kept |

These are single runs on six shared cores, with one connection to each of two gateways.

| A burst of | Before | After |
|---|---|---|
| 25,000 searches, k = 10 | 659 of 700 takedowns failed, and 25,515 searches | None failed. Half of the searches were refused |
| 12,000 searches, k = 1,000 | Takedowns took 2.5 s at the median | 0.55 s |

The reported burst of 10,000 passed on the old code in our one run, so the case also has one of 25,000.

At first every reply of up to 512 bytes went first. On badly oversubscribed cores the refusals then took the whole window: 156 searches a second were answered, and takedowns waited among the refusals. Only acknowledgements go first now.

## Refusing by delay

[Bug 1442](../bugs/bug-1442-overload-ended-in-timeouts.md) has the problem. A refusal counts as a miss of the p99, and real machines stall for 150 ms all day. So the hard part is to tell an overload from a stall.

| Signal | Why not, or why |
|---|---|
| A fixed limit on the wait, as in CoDel | A stall of 150 ms at 70% of capacity keeps a queue standing for 500 ms, and one at 90% for 1.5 s |
| The host's stolen time or quota | It misses stopped processes, slow disks and hot leaders, and says nothing of whether capacity is left |
| The latency of the quickest call | The search queue serves its newest first, so that stays low |
| Calls in flight over throughput, for writes | Calls that wait for one shard's election would close the limit for the other shards |
| A queue that is delayed and has grown in four periods of 100 ms | Kept. A stall's queue grows in three at most, and that of clients who wait for their replies in none |

The [limit](../../internal/cluster/admission/delay.go) is then the measured throughput times an allowed latency, much as BBR sizes its window. The unloaded latency is measured again
whenever few calls are inside, so a slow disk or link does not keep the limit closed. Only a simulated queue shows that.

Writes have a limit for each collection, so that one which is throttled does not have another's refused. The price is that such a refusal comes after the request has been decoded.

### Wrong guesses

These are single runs on four idle cores.

- **We first allowed 1.5 times the unloaded latency.** With every query node stopped for 85 ms in each 100, that answered 1,905 and 1,849 searches a second, where no limit answered 2,634. Too few were waiting when the nodes woke. Twice answered 2,515.
- **We lifted the limit after a second in which no call ended,** taking that for an outage. With stream nodes that ran a tenth of the time, it was lifted again and again.
- **Our cure for that counted a long period once for each 100 ms of it.** A simulated 400 clients that wait for their replies were then refused when latency jumped to 600 ms. A long period now counts twice at most.
- **Writes and deletes took turns at the turnstile,** as reads do ("admission: writes and deletes take turns while their kind is refused", reverted). The median refusal of a delete fell from 136 ms to 12,
  but 10,733 were done a second in place of 16,085. Upserts and edits did not change.
- **We hoped never to refuse a delete.** Reading a flooding connection more slowly cannot work, for the reason of bug 1440: its acknowledgements pile up behind an update that is not read. Before, a flood already had some refused by their budget, and most lost with their connection.

### Results

The cluster had two gateways and 200,000 rows on four idle cores, and the load had five others. Each figure is one run of 4 or 5 s, after the overload's first 2 s, so trust only large differences.
"Before" already has the fix of bug 1440. Times are p99s in milliseconds. A write has ten rows.

| Load, a second | Done a second | Refusals took | Takedowns took | Calls that failed otherwise |
|---|---|---|---|---|
| 18,000 of the standard mix; 8,000 is about the knee | 6,818 before, 7,634 after | 60, 43 | 144, 104 | 0, 0 |
| 7,000 edits; 3,000 pass | 1,019, 3,799 | 4,576, 92 | 3,428, 155 | 26, 0 |
| 30,000 deletes; 8,000 pass, and the peak is 16,000 | 4,139, 17,951 | 1,056, 483 | 2,723, 510 | 69,021, 0 |
| 6,000 searches, with query nodes stopped 85% of the time | 2,634, 2,515 | 1,025, 19 | 22, 35 | 0, 0 |
| 5,000 of the mix, with gateways, query and stream nodes stopped 70% of the time | 3,280, 2,913 | 197, 267 | 383, 482 | 0, 0 |
| 24,000 searches; 8,000 pass (after only) | 15,952 | 28 | 51 | 0 |
| 30,000 gets; 10,000 pass (after only) | 19,729 | 27 | 85 | 0 |
| 10,000 upserts (after only) | 5,620, and 7,564 in the first 2 s | 114 | 153 | 0 |
| 4,000 upserts, with stream nodes stopped 75% of the time (after only) | 2,197 | 8 | 219 | 0 |

Two seconds after each load had dropped, nothing was refused. Stopping a query node, or a gateway and a stream node, for 150 ms every 2 s caused no refusal, nor did the [rig](../../docs/rig.md)'s stolen time.

### Many gateways

Our first thresholds were counts alone: a queue of 256 writes, and a floor of 64. Nine gateways then hold seconds of work between them before any acts.
So a queue of any length now counts once it adds 250 ms, and the floor for writes is 16. That for searches stays, since nodes that run in bursts need it.
These are single runs on the rig, with capped links, stolen time, and four times its usual inserts.

| | First refusal | Inserts done a second | Delete p50 and p99, ms | Bounded p50 and p99 |
|---|---|---|---|---|
| Counts alone | 3.1 s | 618 | 1,082 and 2,219 | 301 and 1,866 |
| Counts or delay | 1.2 s | 959 | 577 and 1,099 | 70 and 824 |

### Slow nodes are no overload

At the full load, the limit refused searches and inserts whenever some machines were slow ([bug 1720](../bugs/bug-1720-slow-nodes-were-taken-for-an-overload.md)).
In the logged searches of those bursts, the query nodes took 85 to 175 ms and the gateway's queue almost nothing. Our simulated cluster had one queue and one latency, so it could not show that.
With a share of its calls delayed by a changing amount, it did. These are the refusals of about 36,000 calls, over four seeds, with 40% of the capacity spare.

| Simulated | Searches, before | Writes, before | After |
|---|---|---|---|
| Three calls in ten wait 100 to 500 ms more | 5,100 to 22,000 | 0 to 4,500 | 0 |
| 85% wait 300 to 500 ms more | 8,100 to 31,600 | 12,500 to 26,200 | 0 |
| All wait 20 to 150 ms more | 4,500 to 15,800 | 0 to 16,500 | 0 |
| Nine tenths of the capacity is gone for 0.5 s, at 70% load | 810 to 870 | 630 to 680 | 0 |

| Option | Verdict |
|---|---|
| A limit for each node | Not built. A search needs several nodes, and the fan-out already steers by their speed |
| Wait for a fixed two seconds | Not built. Ten times the capacity would by then have queued 18 s of writes |
| Give up a search's slot after 60 ms | Not built. The limit would stop seeing the very searches that are late |
| **Require 250 ms of delay, and weigh the periods of growth by the time that the queue would take to clear** | Chosen. A gross overload is still caught in four periods, and one of 5% within 10 s |
| **Slots for 250 ms of the measured throughput** | Chosen. Where searches are costly the number stays as it was |

Past saturation, the standard mix at 16,000 a second on four cores had 7,700 answered before and 9,100 after, with a delete's p99 at 73 and 105 ms. Those are single runs of 6 s. Neither refused anything 3 s after the load had dropped.
With wide vectors and the benchmark on the same four cores, two alternating runs answered 1,437 and 1,357 a second before, and 1,332 and 1,222 after. Through stateless gateways it was 656 and 600 before, and 659 and 654 after.
A delete's p99 there ranged from 0.1 to 1.5 s with either build, and one run of the new build reported no deletes, for a reason that we did not find.
The two changes were not measured apart. One node that is really saturated, and that the fan-out cannot avoid, can still close the limit for all searches.

### What is left

- In the flood of deletes, 153 of 400 takedowns on the flooding connections were refused too, and refusals were late.
- A gateway that is itself stopped cannot refuse anything until it runs again.
- Writes are done faster in an overload's first seconds than later. We think that seals and compaction then take their share, but did not check.
- When inserts fill the leaders' links, the limit holds their rate, but reads and deletes still take most of a second. See the table above.
- Offered eight times its passing rate of searches, the rig collapsed until 6 s after the burst, and deletes timed out. Its benchmark shared the cores and was itself 2 s late, so we could not tell which gave way. At four times, no write failed.
