# Bug 183: a read waits for a silent owner although the other owner has come back

State: fixed

Found by: the independent [promise check](../testing/promise-checks.md).

## How it showed

In the promise check's `back-to-back` 190934, at 48ea508, one query node's packets were dropped for 6 s. About 0.2 s after that ended, another query node was cut off for 2 s.
Three bounded reads that were sent in the next 0.3 s took 1.2 to 3.0 s, and a strong search took 3.1 s, while later reads were answered quickly. That breaks P54 of [the promises](../../test/promises/promises.md). Every answer was right.

## Cause

A leg of a read has two attempts: the call to the node first asked, and a hedge to the other owners. Each was made once. If one failed because its node could not be reached just then,
the read waited for the other until that was answered or its connection was given up, although new reads were being answered by the node that had failed.
That happened in either order: when the hedge failed, and when the first call failed and the hedge went to the silent node.

The tests show this. That the run failed in the same way is probable and not proved, since the logs do not record single hedges.

## Fix

While a slow read's remaining attempt depends on a suspected node, the gateway [repeats](../../internal/cluster/fanout/hedge.go) the failed attempt at each look, which is every 250 ms. It does so if the node was unreachable or lacked the view,
but not if it was overloaded or its object store failed. A leg still has at most two attempts out, and is answered by exactly one of them.
A quick read is unchanged, because it gives up on a silent node after 400 ms and starts again.

The planner also skips a node that has failed an errand when it hedges that errand. We left that alone: each attempt has a timeout, after which the work is planned afresh, and no call waits for it.

## Tests

`TestASlowReadTurnsToAnOwnerThatHasComeBack` covers both orders, and `TestRetriesDoNotKeepASlowReadFromGivingUp` checks that a read still ends.
In `test_read_turns_to_an_owner_that_has_come_back` a count used to wait for 2.9 to 3.1 s after the other owner had begun to answer. The limit is 1 s. It now waited 0.22 to 0.25 s in six runs.

## Cost

A slow read whose one owner is suspected and whose other is failing sends up to four more calls a second for each such leg. The effect on speed was not measured. No format or message changed.

## Review

An independent review found that both attempts could be repeated in turn. If each owner took longer than a look to fail, one attempt was always out, so the read went on until its deadline and never tried another view.
Retries now stop once both attempts have failed. `TestASlowReadEndsOnceBothOwnersHaveFailed` shows this. The review read the code for leaked calls and for parts counted twice or left out, and found none.
