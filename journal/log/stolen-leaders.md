# Leaders and read replicas on hosts that steal time

## The problem

In [the first trial at the full load](../performance/where-the-time-goes.md), one stream machine lost two of its four cores to its host. 73% of the slow inserts and 52% of the slow strong reads waited for it, and it kept its lead.
The [rule for slow leaders](slow-nodes.md) compares pings, and excuses 60 ms on a node that sends 48 MB/s, which every leader there did. It fired only now and then, when a figure of 25 to 42 ms met no allowance.

We set each machine's stolen time, second by second, beside the slow inserts that named it. The useful measure is the share of the time that the machine *wanted* and did not get.

| Stolen share | The machine's longest stall in a second | Slow inserts that named it |
|---|---|---|
| Under 15% | 1 to 7 ms | Hardly any |
| 30 to 40% | 4 to 12 ms | A few |
| 55 to 75% | 10 to 67 ms | Tens in most seconds |

That share was about the same whether the machine led or was idle. Spells lasted 10 to 60 s, and one host stole over half for 52% of the time while two never did.

## Options

| Option | Verdict |
|---|---|
| Drop the allowance between nodes that send equally much | Pings rise with a node's own work, so in a bulk load the lead would go round again. Not built |
| Gateways report which leader is slow | A stolen gateway blames them all, and nobody learns which follower would do better. Not built |
| **Replicas tell each other the kernel's stolen share** | Kept. It needs no allowance, and says when a node has recovered. It works only in a Linux virtual machine, so the rule of pings remains |

## The thresholds

The first version handed over at 45%, to a node with at most one lead, and took the lead back under 35%. On the real machines it moved a lead about every 10 s, and the strong p99 fell from 110 to 300 ms to 75 to 150, together with [other changes](strong-reads.md).
**We had guessed that two leads were the most that a node should take, and that was the rule's main fault.** Three shards shared the same three machines, and two of those often stole together.

We replayed 585 s of the six machines' stolen time against each policy, with a second's delay. Cells give the share of the time in which some leader's host stole at least half, and the number of moves.

| Hand over at | Most leads | Stays away for | Two groups of three, as in the run | Shards spread over all six |
|--:|--:|--:|---|---|
| Never | | | 71%; 0 | 71%; 0 |
| 45% | 2 | | 17%; 70 | 12%; 87 |
| 45% | 2 | 20 s | 16%; 35 | 6.8%; 41 |
| 45% | 3 | | 3.8%; 102 | 6.3%; 98 |
| 45% | 3 | 20 s | 1.9%; 45 | 6.0%; 63 |
| 35% | 2 | 20 s | 16%; 42 | 6.7%; 67 |
| **35%** | **3** | **20 s** | **0.2%; 55** | 4.1%; 79 |
| 35% | 3 | 60 s | 0.2%; 32 | 4.4%; 59 |

We chose 30 s. The first column of results owes much to luck: each group had one host that never stole. The replay also let any node take a third lead, where the rule asks for one that loses under 15%.

Three leads are 150 MB/s. If the heir's pings become 4 ms worse than the stolen node's, the leads go back, and that node waits twice as long before each further try.
A commit still needs one follower, so two stolen followers slow it, though only on one pass.

## Bounded reads on a stolen gateway

On such gateways, two thirds of the bounded tail was a wait for a barrier. A lease needs proof, under 50 ms old, that it has not been revoked. Two things made that proof late.

1. Only a grant that renews the lease is proof, and a leader renewed only once the feed had been acknowledged as far as the last renewal. On a slow gateway that loop takes as long as the proof counts. It now allows 100 ms.
2. A search takes its snapshot last, and was taken to have arrived then. The promise counts from when it really arrived. Dated from then, the proof may be older by the length of the search, and a barrier that began meanwhile needs no lease at all.

In the simulator, with 10 ms of delay each way and searches of 25 ms, over 3 s of one seed:

| | Neither | The first | The second | Both |
|---|--:|--:|--:|--:|
| Bounded reads that waited | 3.1% | 0 | 0 | 0 |
| Vouchers received | 117 | 0 | 27 | 0 |

A gateway without a read replica of its own gains only from the first. We left the 20 ms after which a lease is revoked, since the slowest 1% of deletes already took about 150 ms.

## Three faults that the logs showed

| Fault | Change | Result |
|---|---|---|
| A node gave up one lead for being slow, and its heir evened out the load by handing it another within about 3 s. That was so in three of seven such moves | The whole node is unwilling for 10 s | Not timed |
| 100 ms of delay looks like a stall. In the simulator the leader lost its lead in 50 ms, and was given it back at its first word | The clock in its messages shows that they are late | The slowest strong read went from about 520 ms to 46, in clusters of different sizes |
| In the real trial of that delay, one follower suspected the leader after 55 ms. The other was on a stolen host and allowed far longer, so the leader stayed for 1.7 s | A follower that has been asked for a pre-vote no longer allows for jitter and round trips | A failover beside such a follower went from 111 ms to 58 in the simulator |

## The first window

With these rules and ten read replicas, a calm trial had a strong p99 of 60 to 75 ms, against 50 to 60 for bounded reads. **The first judged window still missed, at 159 ms.** Three stalls of 0.8 to 2 s came near the ends of faults, and each had its own cause.

| Stall | Cause | Cure |
|---|---|---|
| After the loss of packets | The leader's host stole 81%, and one follower's 55%. The other follower was the lossy node, which still counted as slow | None. The lead moved in about a second, to the host that stole 55% |
| After a cut | One node had taken a lead from a stolen host, and then a third by an election. With ten read replicas that is 200 MB/s, and its link gave out near 220 when the follower began to catch up | None in the code. **The rule counts leads, and does not know what a link carries.** Fewer read replicas or larger machines avoid it |
| After a power cut | [Bug 1620](../bugs/bug-1620-a-new-voter-stalls-commits.md) | Fixed, and shown only in the simulator |

A small second collection's leads also kept moving, since the noise in their nodes' large loads exceeded their own. The two nodes' loads must now differ by an eighth too.
