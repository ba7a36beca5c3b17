# Bug 491: inserts stopped when other programs used the cores

State: partly fixed

Found by: CI, where `test_inserts_go_on_while_one_query_node_is_paused` failed three times, and an independent test of the sealed side.

## How it showed

A client wrote 10,000 rows a second of 768 dimensions for 30 s, to a cluster that shared three cores with nine busy loops. No node was paused.

| Build, one run each | Refused inserts | Longest gap | Calls in the slowest second, of 40 |
|---|--:|--:|--:|
| Before | 140 | 2.5 s | 0 |
| After | 0 | 0.2 s | 13 |

Other tests shared the second run's cores, so it wrote about 30 calls a second from the start. Its rate was still falling when it ended.

## Cause

Inserts ran at full speed until the backlog was full, and were then refused until a seal was published. The coordinator slows them for a backlog only if the collection is searched.
Seals, and whole index nodes, also ran at niceness 5, so other programs slowed them more than the inserts. We did not time the two causes apart.

## Fix

Seals and index nodes keep the usual priority. Compaction still lowers its own.
In the last quarter of its backlog, a leader [slows large inserts](../../internal/role/stream/shard/brake.go) to the rate at which the room would last 2 s. That gives this load about 6 s more.

We rejected two designs on paper. Braking from half of the backlog would slow bulk loads, which need a long one. A rate that falls to zero would never report a backlog that is not being sealed.

## What is left

If no seal is published for longer than that, inserts are still refused.
CI's last failure was in the set-up, at 6,875 rows a second with no refusal, while other stages shared its cores. We did not reproduce that, and this fix does not prevent it.

## Tests

`TestASealKeepsThePriorityOfInserts` and `TestInsertsSlowDownBeforeTheBacklogIsFull`. No kept test starves a whole cluster. The paused node's test is unchanged, and passed its one run.

## Cost

Seals compete with searches on equal terms, and a bulk load uses less of its backlog. Neither was measured.
