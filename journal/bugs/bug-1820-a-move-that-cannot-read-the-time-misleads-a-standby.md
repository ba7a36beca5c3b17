# Bug 1820: a name that moves while the logs stall reaches a standby without its takedowns

State: fixed

Found by: [an independent review](../reviews/review-of-the-last-commits-and-changed-checks.md), by reading, and then on a cluster.

## How it showed

A key was taken down under an alias, and that was sealed and copied. The alias was switched to a rebuild, in which the key's delete was not yet sealed. The rebuild's logs stalled for a few seconds just before the move. A promotion then showed the row under the alias.

## Cause

It is what the cure of [bug 1781](bug-1781-a-standby-has-a-name-without-its-rows.md) left. A move that could not read its new holder's time within 2 s went ahead, and noted nothing for the copier to wait for.

The move also noted nothing if it counted no unsealed change. A stateless gateway may get that count from a read replica that is behind. We reasoned that, and did not see it.

## Fix

If the name has had other holders, the [move](../../internal/role/gateway/handover.go) waits for the time, and is refused without it. It has just read those logs to check the takedowns, so it needs nothing new. It looks for unsealed deletes with a strong read.

## Tests

`test_a_switch_during_a_stall_of_the_logs_revives_no_takedown_in_a_standby`. The lagging replica has no test.

## Cost

One more strong read, in a move to a collection that has nothing unsealed.
