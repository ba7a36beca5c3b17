# Bug 495: With no index node, inserts of 100 rows or more fall to 0.7 MB a second

State: open

Found by: an independent reading of the project's records (K35).

## How it showed

In the fault suite's `flood`, with no index node, inserts of 100 rows or more fell to 0.7 MB/s. Calls of under 100 rows escape that pacing.

## Cause

A gateway [halves its pace](../../internal/cluster/admission/feedback.go) while reads are slower than they were before the load began, whatever made them slow.
With no index node they stay slow, so the pace stays at its least. That is an eighth of 2 MiB a second for each core, or 0.75 MiB on three.

## Fix

None has been built. Inserts are slowed and not stopped, and both changes that we considered would harm ordinary work.

- Taking the slow reads as usual after 10 s at the least pace would also give a backfill its full pace on an overloaded cluster. That would undo the fix of [bug 176](bug-176-searches-beside-a-backfill.md).
- Pacing by bytes, so that 99 large rows do not escape, would slow calls that P102 says never wait.

## Tests

`TestReadsThatAreSlowAtAnyPaceDoNotKeepABackfillSlow` is expected to fail. `flood` still sends 96 rows a call (K61).
