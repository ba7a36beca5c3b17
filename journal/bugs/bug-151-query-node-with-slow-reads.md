# Bug 151: counts and queries with a limit wait 0.25 s for a query node whose reads are slow but whose link is not

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `slow` 390123, at 348d1ec, one query node took 300 ms over each read for 8 s. After the first 3 s, 5 of 33 queries with a limit took 0.25 s,
though every region had another copy. Some counts and a delete by filter did too. That breaks P56 of [the promises](../../test/promises/promises.md). No answer was wrong.

`slow` 579827 and 514392 had failed under the same fault, and were put down to bug 88. Its fix covers only a slow link.

## Cause

After a late reply the gateway [pings the node](../../internal/cluster/fanout/slowlink.go), and passes over it while the pings are slow. This node answers pings at once, so it is
passed over only briefly, as before that fix. Real reads then try it again, and a count or a scan is hedged only after 250 ms.

## Fix

A late reply cannot tell a slow node from a costly read, but a hedge can, because it gives other nodes the same work. A node whose stand-ins have together taken less than half its time
is [put on probation](../../internal/cluster/fanout/hedge.go). Its counts and scans are then hedged after 20 ms, as searches are. Probation does not make the gateway pass over the node, so the node can show that it
has recovered: it ends when the node answers such a read within 20 ms or ahead of its stand-ins, or 30 s after the last evidence. Reads that may wait for the object store count for nothing.

A small read as a probe was not built, since it would miss a slow disk.

## Tests

`test_counts_pass_over_a_query_node_whose_reads_are_slow`, unchanged. With each of three nodes slow in turn, 65%, 12% and 15% of the calls were over 80 ms before the fix.
Since then none has been, in two runs on four cores and three on two.

`TestOnlyAHedgeThatIsFarQuickerPutsANodeOnProbation`, `TestASlowReadOfANodeOnProbationIsHedgedEarly` and `TestProbationEndsWhenANodeAnswersAheadOfItsStandIn`.

## Cost

A count or scan that is sent to the slow node takes 20 ms longer than with a dead one, and its share is asked twice, outside the budget for hedges. A healthy node's hiccup can cause that too, until it next answers first.
Each gateway finds out for itself, so if it makes no searches, its first count still waits 0.25 s. The processor time was not measured. No format or message changes.

## Review

See [the independent review](../reviews/review-of-slow-nodes-and-stores.md).
