# Bug 491: inserts stopped when other programs used the cores

State: fixed

Found by: CI, where `test_inserts_go_on_while_one_query_node_is_paused` failed three times, and an independent test of the sealed side.

## How it showed

Clients offered 10,000 rows a second of 768 dimensions, to a cluster that shared three cores with busy loops. No node was paused. Each row is one run, of 30 to 60 s.

| Build | Busy loops | Callers | Refused inserts | Longest gap |
|---|--:|--:|--:|--:|
| 9c5d3a5 | 9 | 1 | 140 | 2.5 s |
| Fixes 1 and 2 | 9 | 1 | 0 | 0.2 s |
| Fixes 1 and 2 | 9 | 8 | 0 | 3.1 s |
| Fixes 1 to 3 | 9 | 8 | 1 | 0.8 s |
| Fixes 1 to 3 | 24 | 8 | 361 | 6.0 s |
| All four | 24 | 8 | 0 | 0.8 s |
| All four | 24 | 1 | 0 | 0.5 s |

## Causes and fixes

1. Seals, and whole index nodes, ran at niceness 5, so other programs slowed them more than the inserts. They now keep the usual priority.
2. Inserts ran at full speed until the backlog was full, and were then refused until a seal was published.
   In the last quarter of its backlog, a leader now [slows them](../../internal/role/stream/shard/brake.go). Small inserts wait only for each other.
3. A gateway released all the inserts that it had held at once, and the leader then took none until it had been paid for them. It now [releases large ones gradually](../../internal/cluster/shardclient/slowstart.go).
4. Our first brake made the room last about 7 s, but starved seals came up to 15 s apart. It now follows how long the last seal took, and makes the room last up to about 35 s.

We rejected three designs on paper. Braking from half of the backlog would slow bulk loads, which need a long one. A rate that falls to zero would never report a backlog that is not being sealed.
Braking by the age of the oldest unsealed write would slow light traffic during an outage of the store, which the backlog is there to ride out.

## Limits

If seals that were quick suddenly stop, or take many times as long, the backlog still fills and inserts are refused. A leader cannot tell that from an outage.
An insert that has been held for 3 s is refused, as before, so many callers can see refusals while others' inserts go on.

Compaction still runs at niceness 10. Beside nine loops none ended in 45 s, and its debt slowed inserts to the least rate, 2 MiB a second.

## Tests

`TestASealKeepsThePriorityOfInserts`, `TestInsertsSlowDownBeforeTheBacklogIsFull`, `TestHeldInsertsAreReleasedGradually` and `TestTheBacklogLastsBetweenSlowSeals`. No kept test starves a whole cluster.
The failures of the paused node's set-up had [another cause](../testing/flaky-tests.md#after-9c5d3a5).

## Cost

Seals compete with searches on equal terms, and a bulk load uses less of its backlog. Neither was measured.
