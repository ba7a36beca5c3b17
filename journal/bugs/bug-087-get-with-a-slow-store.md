# Bug 87: a get with a 60 s timeout failed if the store took 3 s

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A collection's vectors were only in the object store, and each read of the store took 3 s. A get with a timeout of 60 s failed after 5 s.
That breaks P58 of [the promises](../../test/promises/promises.md).

## Cause

The gateway gave up on a query node that had sent no reply for 0.4 s, and on the read after 5 s. It could not tell a node that was waiting for
the store from one that had stopped. The query node also gave each request to the store 5 s, however long the client would wait.

## Fix

While a read waits for the store, its query node [tells the gateway so](../../internal/role/query/slow.go) every 100 ms, and the gateway goes on waiting.
A node that stops is given up as quickly as before. The client's deadline now decides how long the store may take, up to a minute for each request.
Just before that deadline the gateway [fails the call](../../internal/cluster/fanout/hedge.go) with an error that names the store. The node still reports `vector_reads_failing` after 5 s.

## Tests

`test_get_with_a_slow_store`, `test_the_callers_timeout_decides_how_long_a_get_waits_for_the_store` and `TestAReadWaitsForANodeThatAwaitsTheStore`.

## Cost

The protocol has a new message. While the store hangs, a read that needs it fails at its deadline, or after a minute, and no longer after 5 s. Speed was not measured.

## Review

An [independent review](../reviews/review-of-outages.md) found that some reads still timed out without naming the store, and that a cancelled read could go on sending notices. Both are fixed.
