# Bug 1442: An overload of writes, or a host that withheld cores, ended in timeouts

State: fixed

Found by: runs on many machines, and our own trials of each kind of call at twice its highest rate.

## How it showed

When a host withheld cores, searches waited for a second or timed out, where they should have been refused at once. A flood of inserts, edits or deletes was never refused.
Its calls queued until they timed out, the gateway took healthy leaders for lost, and takedowns failed. That breaks promise 13 and P75.

## Cause

The only measure of overload was the gateway's own run queue, and only reads could be refused for it.

## Fix

- A [delay limit](../../internal/cluster/admission/delay.go) refuses the excess of searches, and of each collection's small writes, wherever their queue stands.
- The [limiter](../../internal/cluster/admission/limiter.go) has a limit for writes, and a far higher one for deletes, beside that for reads.
- A call that the limiter refuses is answered by its connection's reader, and waits for no goroutine.

[The journal](../cluster/overload-by-delay.md) has the design and the figures.

## Tests

`TestAnOverloadIsRefusedAndEndsWithItsCause` and its neighbours, `TestWritesAloneCloseTheLimiter` and `TestOnlyAFloodOfDeletesHasDeletesRefused`.

## Cost

A connection with over a thousand deletes in flight at a saturated gateway now has some refused, with code 8, and P72 says so.
Each search takes one more lock twice, and reads the clock twice more.
