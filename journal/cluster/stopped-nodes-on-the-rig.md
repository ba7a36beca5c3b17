# What sets the p99 when nodes stop on the rig

One run of `rig stolen` missed in all three phases. This entry reads its record and makes two changes. **Neither has been timed on the rig or on machines.**

| p99 in ms | Strong | Session | Bounded | Insert | Delete |
|---|--:|--:|--:|--:|--:|
| Limit | 60 | 60 | 60 | 120 | 120 |
| Stream nodes stop | 80 | 26 | 23 | 66 | 81 |
| Gateways stop | 120 | 35 | 27 | 103 | 132 |
| Query nodes stop | 157 | 92 | 94 | 140 | 164 |

## What the record showed

Each call was put in the first class that fitted the time when it was due: during a stop; in the slow spell from 86 to 99 s; during a seal's upload or the 100 ms before it; or none of those.
A seal is large if one node uploaded over 2 MiB at once. Cells give the p99 in ms, and how many calls took over 60 ms.

| Phase | Class | Strong | Session and bounded | Insert |
|---|---|--:|--:|--:|
| Streams | Stop | 73; 6 of 96 | 25; 0 of 386 | 72; 45 of 978 |
| | Seal | 97; 54 of 582 | 27; 1 of 2,462 | 80; 293 of 6,236 |
| | None | 25; 1 of 1,710 | 22; 0 of 6,779 | 20; 2 of 17,029 |
| Gateways | Stop | 82; 3 of 85 | 140; 10 of 341 | 164; 46 of 862 |
| | Large seal | 223; 51 of 137 | 46; 3 of 594 | 179; 417 of 1,424 |
| | Other seal | 91; 14 of 411 | 27; 0 of 1,650 | 95; 141 of 4,028 |
| | None | 45; 11 of 1,742 | 27; 1 of 7,037 | 37; 59 of 17,581 |
| Queries | Stop | 70; 7 of 106 | 85; 24 of 381 | 40; 0 of 970 |
| | Spell | 239; 108 of 747 | 152; 200 of 2,970 | 213; 1,021 of 7,289 |
| | Large seal | 111; 24 of 101 | 40; 1 of 485 | 124; 309 of 1,186 |
| | Other seal | 46; 0 of 158 | 34; 1 of 612 | 52; 2 of 1,538 |
| | None | 33; 0 of 1,291 | 25; 1 of 5,186 | 28; 4 of 12,795 |

- **Seals, and not stops, set the tail of strong reads and writes in the first two phases.** Index nodes uploaded nearly all the time, and calls outside seals were quick, so their uploads are not the usual cause.
- **Our first guess for the third phase was wrong.** We blamed hedging, but only 24 of its 227 slow session and bounded reads were due during a stop. 200 were in the spell.
- **The spell is not explained, and nothing here cures it.** From 92.7 to 93.8 s no node was stopped, yet the median bounded read took 61 ms instead of 3, and all nine gateways logged slow reads. Stages that only compute took over 10 ms.
  Index nodes used 1.05 cores instead of 0.31 and query nodes 0.93 instead of 0.56, but all processes together used 6.8 of nine, less than their usual 7.1. The benchmark itself was up to 22 ms late in this phase, and 5 in the others.
  That fits a wave of compaction on cores that all roles share, and also cores lost to something outside the rig. The record has neither the host's stolen time nor run queues.

## Hedging at a gateway that makes few calls

During most stops, about half of the searches took 22 ms until the node woke, and some took 44, 62 or 125. [Bug 1580](../bugs/bug-1580-quiet-gateway-keeps-asking-a-stopped-node.md) has the cause. On a fake clock, with calls of 2 ms:

| | Before | After |
|---|--:|--:|
| The first call to a stopped node | 22 ms | 22 ms |
| Of the next ten, those that lose a hedge delay | 5 | 0 |
| The first call, if the backup is being passed over | 62 ms | 22 ms |
| Hedges in 1,000 searches, when every node takes 50 ms | 0 | Within the budget of one for 20 calls |

The last line is the cost. We did not make those hedges free, as they are for a busy gateway: with hundreds of quiet gateways, every overloaded node looks silent to each.
The record's 62 ms could also come from a hedge delay that had risen to 60 ms, or an empty budget. It does not say which. In those cases only a search's later rounds gain.

## Seals at the shard's own pace

A seal's file leaves twice at once: to the store at 40 MB/s, and to an index node at 48 or more. The rig scales a link to 20 MB/s, so a seal of 3 MB fills it for 300 ms.

| Option | Verdict |
|---|---|
| Scale those rates in the rig | It would hide the same fault on any slow link |
| Measure the link | It must be filled to be measured. Not built |
| Pace only the upload | The index node's copy would still fill the link. Not built |
| One pace for all of a node's seals | With many shards on a node, a seal could outlast its interval. Not built |
| Spread both copies over an eighth of the seal's interval, and at most 500 ms | Chosen |

A leader on the rig sends each row up to eleven times, so two copies at eight times the shard's rate are of the same order, on any link that bears the load.
The index node asks for a seal file in about 24 ranges, and the holder spaces its replies. No message changed. Files of up to 128 KiB are not slowed, nor are those of a node with no searches or deletes.

- **A shard that writes over 5 MB/s is paced as before,** since 40 MB/s is then the lower rate. So this mends small shards on slow links, and should not be expected to change the full load's tail.
- A slower shard's frontier will be older, by up to 500 ms for each seal under way. Its median on the rig was already 2.7 to 5.2 s.
- One node sometimes made three seals at once, as at 55.9 s. Six copies can still fill its link.
- Merges of the records of writes, of up to 1.7 MB here, still leave at 40 MB/s.
