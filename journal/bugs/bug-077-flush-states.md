# Bug 77: about a hundred GetFlushState calls shut out new clients and drops

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

A read token asked whether tens of thousands of flushes had finished, a few hundred times at once. The calls held the budget for other
calls for minutes.

## Cause

Each ticket in the list took a barrier and a call to the coordinator. So did each name in the list of a Flush, however often it was
repeated.

## Fix

A call now asks once for each collection that it names, about its latest ticket. Flush passes over a name that it has seen. The work is thus
bounded by the number of collections, and not by the size of the request.

## Tests

`test_flush_states_with_a_write_token_block_nobody`. The original, `test_flush_states_block_nobody`, uses a read token, which has been refused the call since bug 80.

## Cost

None.

## Review

See [the review of masks, ports and callers](../reviews/review-of-masks-and-callers.md).
[The review of security](../reviews/review-of-security.md) tried new cases of it on real processes.
