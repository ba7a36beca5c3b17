# An independent test of the core's new paths

It tested 4b8d1129 for about 45 minutes on three cores: early elections, seals from node to node, pacing and refusals, and the upgrade from 9f9d0494.
It found no lost write and no wrong answer that was not already known.

## Finds

| Bug | What happens | Promise |
|---|---|---|
| [2120](../bugs/bug-2120-searches-refuse-takedowns-in-a-partition.md) | An overload of searches refuses takedowns that name a partition, or that have keys and a condition | 13, P72 |
| [2121](../bugs/bug-2121-exact-searches-refuse-deletes-by-filter.md) | An overload of exact searches refuses deletes by filter | 13, P72 |
| [2122](../bugs/bug-2122-a-trickle-holds-back-a-returning-replica.md) | After a burst of writes, a trickle keeps a returning or spare replica from catching up. It is new since 9f9d0494 | P63 |

The cases are in `test/regression/test_core_paths_finds.py`. Each ran six times while cores were taken away, and no control or set-up failed.
The case of 2120 passed by luck in two of those, so it and that of 2121 now make 25 takedowns, where they made 10. Both then showed their bugs in two more runs, whose controls passed.

## What ran

- **A load and checker of the test's own,** in seven runs of about 230,000 calls in all. Each key has one writer, each delete is followed at once by a Bounded get through the other gateways, and a fixed set of rows is counted throughout. Every key is audited before and after all nodes are killed. No answer was wrong.
  The faults were pauses and cuts of 40 to 400 ms, slow and hung syncs, emptied disks, and slow or failed uploads during which a node was killed. The store was a folder, or a mock of S3 that refused a tenth of its requests and lost a tenth of its replies.
  The runs covered both layouts, 17 gateways, busy shards, and rolling upgrades with a way back and with a raise.
- **[The promise check](../../test/promises/README.md)** with those faults added, in ten runs of 114,073 calls and 63 faults: `bans` twice and `stateless-shops` during an upgrade, and `late-dated`, `events`, `stateless-owners`, `bans-operations`, `balancer`, `markets` and `late`.
  Two runs were too slow for their times to be judged. In a first run of `markets` a paused node got a SIGHUP as the shell that had started it ended. That did not recur in the foreground.
- **1,150 calls a second** in both layouts, beside a stuttering or slow leader, query node or gateway, and beside slow disks. None failed, so no slow node was taken for an overload.

## The promises

| Result | Promises |
|---|---|
| Broken, new | P63, P72 |
| Broken, known | P42 and P31, by a held REST request with no send time (bug 40). P5, when a retry with a retry ID meets a shard with no majority. P45, by a relisting just after its gateway's stall |
| Held wherever judged | P2 to P4, P6 to P9, P12, P14 to P30, P32 to P34, P36, P38 to P41, P44, P46 to P48, P52 to P55, P57, P62, P66, P71, P76, P77, P79, P80, P92 to P94, P96, P103 to P108, P110, P112, P114, P121, P124 to P127, P129 to P137, P143 to P146, P148, P151, P207, P215, P216, P221, P229 to P234, P236, P263 to P269. Also P65, P119 and P255, by the test's own runs |
| Not checked | All others. Among them are P1, P56, P58 to P60, P100 to P102, erasure, imports, security and the standby |

The numbers are those of [the promise check's list](../../test/promises/promises.md). P9 held only with nearly equal clocks, and the known case of a small skew was not judged. P52 to P54 rest on few faults.

## Leads

- The causes of 2120 and 2121 should also hold up bans by filter, truncates, drops of partitions and the purge of expired rows. That of 2122 should slow the drain of a stream node.
- While one follower's sync hung, a leader's pause of 200 ms cost 730 ms, through elections that failed. That is two faults, and was seen once.
- A meta node once took 15 s to be ready in a rolling upgrade, logging "etcd did not become a voter".
- A paced load on a query node has five minutes. A batch of several gigabytes might never finish at the least rate.
- The brake and the slow start of small inserts never applied, since no backlog came near its limit.
- No packets were dropped, no power was cut, and no host reported stolen time on purpose.
