# Bug 237: a drain replaced all of a shard's members in the catalog before its log had moved

State: fixed

Found by: an independent tester of the cluster's behaviour under faults.

## How it showed

A shard's leader lost its mount of the object store, so that it could not learn of new members, and all three of the shard's nodes were drained. The catalog then listed three new nodes, while the log
was still on the old ones, healthy and with a leader. For the 46 s that were watched, nothing was sealed, and a gateway that had restarted could neither read nor delete.
That broke P53, P65 and P92 of [the promises](../../test/promises/promises.md). Nothing was lost.

## Cause

The planner replaced one drained member of a shard at each review, but each change of the catalog starts another review. It did not wait for the log to make the last change, as it does when it moves replicas
between zones or evens them out. So the catalog's members could become disjoint from the log's voters. Seals, fences and newly started gateways ask only the catalog's members.

## Fix

A drained voter [keeps its place](../../internal/role/coordinator/planner/replicas.go) in the catalog until the shard's leader reports that all the catalog's members vote. A drained member that does not vote yet is replaced
without that wait, so that an operator can still drain a successor that cannot join.

A dead member is replaced as before, even while another move is under way, since the shard is short of a copy. So if a log cannot change its members, and its remaining voters each die for long enough
to be replaced and then return, the catalog can still name none of them.

## Tests

`TestADrainWaitsForTheLastReplacementToReachTheLog` fails without the fix. The tester's scenario, on a real cluster whose leader still could not learn of new members, failed without the fix and passed twice with it.

## Cost

A drain of several of one shard's nodes moves its replicas one after another, with up to a second between them. A drain moves no further voter while a live successor fails to join ([bug 256](bug-256-successor-without-the-store.md)).
At first it also moved nothing while the coordinator heard from no leader, which was [bug 255](bug-255-drain-without-word-from-the-leader.md). No format or message changed.
