# Bug 495: With no index node, inserts of 100 rows or more fall to 0.7 MB a second

State: open

Found by: an independent reading of the project's records (K35).

## How it showed

In the fault suite's `flood`, with no index node, inserts of 100 rows or more fell to 0.7 MB/s. Calls of under 100 rows escape that pacing.

## Cause

A gateway [halves its pace](../../internal/cluster/admission/feedback.go) while reads are slower than they were before the load began, whatever made them slow.
With no index node they stay slow, so the pace stays at its least. That is an eighth of 2 MiB a second for each core, or 0.75 MiB on three.

## Fixed in part

After 30 s at about the least pace, the gateway notes how slow the reads are at that pace. The pace may then rise for as long as no more reads are slow, and their mean latency is within a quarter of that.
The note is forgotten when the reads recover or the load ends.

We had rejected taking the share of slow reads alone as usual. Once every read is slow that share cannot rise, so a backfill would get its full pace on an overloaded cluster, and undo the fix of [bug 176](bug-176-searches-beside-a-backfill.md). The mean can still rise.

Calls of under 100 rows still escape the pacing, as P102 says they must.

## Tests

`TestReadsThatAreSlowAtAnyPaceDoNotKeepABackfillSlow` and `TestABackfillStaysSlowWhileItsPaceHurtsReads`. Both drive the control loop with made-up latencies.

We also ran a real cluster once, on two cores, with no index node and a slow link that made every read take 49 ms. In each 10 s the backfill took 0.8, 0.5, 0.5, 1.4, 3.7 and 4.2 MB a second, and the reads got no slower.

## What remains

`flood` sends 128 rows a call again (K61), and took 192 and 327 s over 256 MiB, in two runs on five cores. With no index node the unsealed rows pile up, so reads probably keep getting slower than the note.
In both runs the gateways ran out of processor time by the end, and queries stopped for 4 and 22 s. So a long loss of every index node can break P58 on few cores, which may also explain K40.

While this bug is open, a `flood` that takes over two minutes ends as an expected failure, before its history is judged. `flood-unpaced` makes the same checks with 96 rows a call, and must pass.

## Cost

Where reads are slow even at the least pace, a backfill can make them a quarter slower again.
