# A rig for the large run's tail

**An ordinary build on nine cores shows the large run's three failures in two minutes:** a strong p99 of 160 ms, a frontier 10 s old, and rising debt. [The manual](../../docs/rig.md) says how to run it.

## The problem

Each run on many machines spent its one try on a fault that one machine could have shown. `tidewater up` hides them: its store is a folder, its links have no limit, nobody steals its time, and on loopback the transport does not pace its bursts.

## The options

| Design | Result |
|---|---|
| A prototype, with a patch that divided the limits in bytes by ten and forced pacing and batching on | Strong p99 242 and 247 ms, frontier 10.4 and 10.7 s. But it measures a build that nobody runs, and each new limit would need patching too |
| Failpoints or settings for those | Scaffolding in the product, and older builds lack it |
| **A network namespace for each node, a tenth of the rows, and speeds scaled to match** | Kept. No address is loopback, so links are paced, and a cap needs no help in telling senders apart. `TIDEWATER_SEAL` already scales seals and regions |
| A sixth of the rows at 768 dimensions | This has the real bytes, so every limit is met at its real time, and we meant it to be the default. It collapsed in three tries on cores that other programs shared. Most of a gateway's profile was searching growing rows. It remains as `--scale 6 --dim 768` |
| The full rate of calls, with 8 or 16 dimensions | Three shards and two gateways already take six cores. It remains as `--scale 1`, and found [the periodic stalls](periodic-stalls.md) |

The benchmark is linked into the rig, so two builds meet the same generator. The store has a process of its own, or its garbage would delay the calls.

**Delay.** The kernel had no `netem`, so the router sends a node's packets through a TUN device and back. At first that stopped every client, since the kernel forwards no packet that it has already matched with a local socket.
With 5 ms on every node, the median strong read took 28 ms and a delete 39.

**The cap's queue.** The first version had one FIFO queue on each link, and every seal's upload stalled strong reads for 100 to 300 ms. That was the rig's fault: the product paces an upload to 40 MB/s, which is under a real link's speed but twice the scaled one.
The kernel had no fair queue either, so each socket may now queue only one packet. Beside uploads of 3 MB, a small message then waited at most 11 and 16 ms, where it had waited 76 and 111. The run below had the first version.

**Slowed inserts.** The prototype had a switch. The rig starves the store's uploads until the coordinator slows inserts by itself, which took 10 s.

**Moving a lead.** The rig sends the coordinator's own messages.

## How well it reproduces the large run

One run of `rig large` on 5a9a0ab5, with 6.3 cores busy. The stops and the cap were chosen, so the tail agrees partly by construction.

| | The large run | Stolen time | Then slowed inserts | Then a paused leader |
|---|---|---|---|---|
| Strong p99, ms | 200 | 160 | 182 | 2,407 |
| Session | 99 | 61 | 109 | 2,368 |
| Bounded | 78 | 17 | 96 | 2,268 |
| Insert | 234 | 158 | 1,632 | 2,457 |
| Delete | 202 | 175 | 233 | 2,339 |
| Frontier's age, s | 7 to 15 | Median 9.6, max 14 | 16, 26 | 17, 27 |
| Debt, thousand rows, by thirds | Rising | 12, 30, 128 | 300, 372, 418 | 462, 346, 270 |

The pause itself stalled strong reads for 647 ms, against 598 in the large run. When the node returned, six leads moved in 10 s and calls took up to 3 s. The large run paid 1.1 s there.

Where it differs:

- **Slowed inserts stalled strong reads for only 0.3 s,** against 2.4. A burst has a tenth of the rows.
- **The cap is tighter than it says,** since headers and ticks do not shrink with the rows.
- **The product's limits in bytes are ten times looser.** Seals may be 2.5 times as large, and a shard never counts as busy, so the rule that spreads leads by load does not act.
- Searches are nearly free, syncs take no time, and batching follows the real pressure on the cores.
- The frontier's age is sampled four times a second. It rises between views, so the scenarios judge its median and report its maximum.

## The scenarios, before and after the work on the tail

**The tail is better, but no scenario passed, except `zone`.** 5a9a0ab5 and dc4f9dcf took turns three times, on fresh seeds, on a 32-core AMD virtual machine. Three rigs ran side by side, on 10 or 11 cores each, of which about seven were busy.
In each run of about 200 s the machine waited for its host for 242, 59 and 27 core-seconds with the old build, and for 28, 613 and 3 with the new. So the new build's second figures are the least reliable. Times are in ms.

| `stolen`, p99 | Before | After | Limit |
|---|---|---|--:|
| Stream nodes stop: strong | 166, 139, 152 | 58, 116, 63 | 60 |
| Insert; delete | 134, 140, 139; 155, 161, 162 | 53, 108, 58; 63, 129, 71 | 120 |
| Gateways stop: strong | 134, 127, 74 | 193, 129, 69 | 60 |
| Insert; delete | 87, 93, 73; 163, 164, 138 | 140, 106, 61; 181, 140, 92 | 120 |
| Query nodes stop: strong | 88, 106, 64 | 75, 86, 63 | 60 |
| Median frontier age in the first phase, s | 9.6, 9.7, 10.0 | 3.1, 3.0, 2.7 | 3 |
| In the last | 13.1, 12.1, 13.0 | 9.0, 7.2, 5.9 | 3 |

One more run of the new build, on ten cores of another machine, beside other work, had strong p99s of 80, 120 and 157 ms in the three phases. There bounded reads also missed while query nodes stopped, at 94 ms.

In the table's runs, session and bounded reads met their limit in every phase of both builds. **The new build's frontier still ages as the run goes on.** [The causes](../handoff/one-copy-from-the-writer.md) were found later.

| `failover`, the longer of a strong read and an insert | Before | After | Limit |
|---|---|---|--:|
| A leader is killed | 774, 703, 926 | 183, 82, 123 | 150 |
| A leader is paused | 983, 926, 906 | 113, 181, 92 | 150 |
| A lead moves | 39 to 239, median 57; two of twelve were refused | 57 to 145, median 116 | 50 |

A move is charged with every call of the next 2 s, which usually include a seal. The new build's strong p99 was also higher in 6 s without any event: 88, 51 and 78, against 48, 37 and 23.
We suspect that seals from node to node cross the scaled links in bursts that are paced for real ones, which would be the rig's fault. That is untested.

In `overload-inserts`, four times the rate overloaded both builds. The old one then failed reads and deletes, and had not recovered 5 s later. The new one failed only inserts, and had p99s of 17, 104 and 63 ms 5 s later.
Meanwhile its reads and deletes waited 1 to 2.6 s. It missed the scenario's conditions all the same, since it was already outside the limits at the base rate or just after the first burst.

In `large`, **the new build slowed inserts late or not at all** while the store was starved. In two runs the rig gave up after 40 s, and in all three the frontier grew 49 to 58 s old. The old build slowed them, and its frontier stayed under 30 s.

`steady`, `calm`, `overload-queries` and `overload-deletes` have not been run on a cluster. Tests cover only their verdicts.

## Pacing repair by latency: built, not shown to help

After a zone was lost, the large run refused searches for 100 s. The commit "query: pace the copying of regions by how long searches wait" halved a node's rate of lending and copying whenever over 2% of its searches waited 20 ms for a worker.
We ran `zone` on dc4f9dcf with and without it, in turns, with 400,000 rows of 768 dimensions, 700 queries a second, and three query nodes pinned to a core each.

| | Without | With |
|---|---|---|
| Bounded p99 during the repair, ms | 10, 14, 8 | 8, 10, 10 |
| Seconds with some region on one node | 22, 22, 6 | 7, over 22, 13 |

**The rig did not reproduce the failure,** since the surviving query nodes were only a third busy and their vectors were in memory. The pacing could only have slowed the repair, and one run with it ended with 15 regions still to copy. So it was reverted.
A fair trial needs query nodes that are over 70% busy after the loss, and vectors on a real disk (`--data`). [A later pacer](../cluster/paced-repair.md) was kept.
