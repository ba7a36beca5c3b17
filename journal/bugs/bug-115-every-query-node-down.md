# Bug 115: with every query node down, searches that retry get inserts refused

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

With every query node down, searches that retry get inserts refused. It broke P74 of [the promises](../../test/promises/promises.md).

## Cause

A read that found no query node was tried again every 100 ms for 5 s, so each search cost the gateway over fifty attempts. The limiter
saw a gateway that was short of processor time, refused reads, and rationed inserts as it does whenever it refuses a read.
It also rationed them when it was merely full of reads that were waiting for other nodes.

## Fix

From its second retry on, a read takes its turn in its collection's `admission.RetryQueue`, which allows 320 failed attempts a second.
The other reads wait there at no cost in processor time. An attempt that succeeds gives up its slot at once, so the queue drains quickly
when the query nodes return. The limiter rations inserts only when it has closed for want of processor time.

## Tests

`test_inserts_go_on_while_every_query_node_is_down`, `TestRetriesArePacedOnlyWhileTheyFail` and `TestReadsThatOnlyWaitDoNotRationInserts`.

## Cost

Availability: the queue holds 4,096 reads. Beyond that the oldest fails with its last error, before its 5 s are over. At 4,000 failing
searches a second on one gateway, that is after about one second.

## Review

See [the independent review](../reviews/review-of-bounds.md).
