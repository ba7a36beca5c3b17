# Bug 1120: a slow seal was not hedged if the logs began to fill after it was planned

State: fixed

Found by: two failures of [bug 110](bug-110-slow-index-node.md)'s case, `test_inserts_go_on_while_one_index_node_is_slow[slow_store]`.

## How it showed

One index node of two took 1 s over each request to the store. Rarely, sealing fell 20 to 23 s behind, and no insert was taken for 6 to 9 s. No node logged anything.

## Cause

A seal is hedged after 2 s only while the shards say that their logs are filling, which is 64 MiB here. The planner took note of that only when it planned an interval,
and with two small intervals under way it plans no third. If those two weighed less than 64 MiB, it went on believing that the logs had room until the seal ended.

At the case's full rate two intervals weigh 120 MB, so the hedge is nearly always made. They are small when inserts are being slowed for a long compaction.
That is just when the next seal job carries the compaction's remnant, reads many deltas, and has a usual hedge delay of 71 to 94 s. It only remained for that job to go to the slow node.

## How we knew

The failed runs left no record of their jobs, so the cause is inferred from a temporary trace of the planner in other runs. All of those passed, on a machine with a load of 80 to 170.

| Code | Seal job with a remnant, sent while the logs had room | Result |
|---|---|---|
| Before | went to the healthy node, by luck | took 5.1 s, and the planner heard nothing of the logs meanwhile |
| Before | went to the slow node | took 19.6 s and was never hedged; the oldest seal was then 22.6 s late |
| After | was forced on to the slow node | hedged after 3.2 s, when the logs began to fill |

The second run passed only because its client was short of CPU, and wrote slowly. The worst lateness of a run does not compare the two versions, for the same reason:
it was 7 to 29 s in seven runs before, and 8 to 31 s in four after. In the two bad runs after, hedges were made, but the healthy node took up to 9 s over a seal job.

The earlier guess, that `hedgeStraggler` found the healthy node busy, was wrong: only calls of the same kind count. Bulk-load mode, which also turns the hedge off, was never seen to be on.

## Fix

Every poll that all the shards answer now says whether the logs are filling. While there is no room for an interval and the oldest is 2 s late, the planner [polls](../../internal/role/coordinator/planner/seal.go) every 500 ms until they are.

A first try, which is the one in the table, polled without waiting for those 2 s. No hedge can use the answer sooner, and the extra calls changed the order of two replies in a story of the simulator.
Hedging every late seal would have been one line, but would repeat large jobs when the logs have room.

## Tests

`TestASlowSealIsHedgedIfTheLogsBeginToFillWhileItRuns` fails without the fix. Bug 110's case is unchanged.

## Cost

Two small requests a second to each shard while a seal is held up, which is about the usual rate of polls.

## Seen, and not changed

`noteWinner` avoids a node for 5 s if it wins by its head start, even when the backup was a node already known to be slow. The next seal then often tries the slow node first, which costs 2 s
just after a long job. In three runs at about the full rate, seals were at worst 7 to 9 s late, most of all after this, and the logs hold 8 s.
