# Bug 255: a drain stalled while the coordinator could not reach the shard's leader

State: fixed

Found by: an independent tester of the fixes of bugs 230 to 237.

## How it showed

The link between a shard's leader and the coordinator was cut, and the leader was then drained. The log was healthy and took writes, but nothing had moved after 35 s.
That broke P92 of [the promises](../../test/promises/promises.md). The fix of [bug 237](bug-237-drain-runs-ahead-of-the-log.md) caused it: before that fix, the same drain ended in 7 s.

## Cause

That fix let a drained member leave only by the list of voters, which the leader alone reports.

## Fix

While no leader answers, [the planner](../../internal/role/coordinator/planner/replicas.go) goes by the members' own reports that they serve and vote. All but one must say so. That one must be the member that is to leave,
or a node that did not answer at all, which is taken for the leader. A successor that answers and does not vote yet still holds up the next move.

## Tests

`TestADrainGoesByTheFollowersWhileTheLeaderIsSilent` and `test_drain_while_the_coordinator_cannot_reach_the_leader`.

## Cost

If the coordinator hears from neither a leader outside the catalog's members nor its successor, the catalog can run two moves ahead of the log. It still names a voter, and makes no third move.
A drain still waits while no leader answers and two of the shard's members do not report that they vote. No format or message changed.
