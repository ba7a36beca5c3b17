# Bug 183: a read waits for a silent owner although the other owner has come back

State: open

## How it showed

In the promise check's `back-to-back` 190934, at 48ea508, one query node's packets were dropped for 6 s. About 0.2 s after that ended, another query node was cut off for 2 s.
Three bounded reads that were sent in the next 0.3 s took 1.2 to 3.0 s, and a strong search took 3.1 s, while later reads were answered quickly. That breaks P54 of [the promises](../docs/promises.md). Every answer was right.

## Cause

A gateway hedges each leg of a read once: [`hedge`](../internal/gateway/hedge.go) sets `hedged`, and nothing clears it. If that hedge fails, because the other owner cannot be reached just then,
the read waits for the node that it asked first, until that node answers or its connection is given up. It does not ask the other owner again, although new reads are being answered there.

The test shows this. That the run failed in the same way is probable and not proved, since the logs do not record single hedges. The bug is older than the changes for bugs 151 and 152, since the test fails at aa893e9 too.

## Fix

None has been tried, for lack of time. A leg whose hedge has failed for want of a connection could be hedged again at a later look.

## Tests

`test_read_turns_to_an_owner_that_has_come_back`, which is expected to fail. In four runs, at aa893e9, 48ea508 and twice at 88d3907, a count waited for 2.9 to 3.1 s after the other owner had begun to answer. The limit is 1 s.

## Cost

None so far.
