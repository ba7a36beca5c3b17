# Bug 109: rows with a norm of 1e-25 were accepted, and searches did not find them

State: fixed

Found by: the independent review of 624ed7e.

## How it showed

Under IP, with rows of that norm and queries of norm 1, recall was 0.002.

## Cause

Clustering and the codes use squared lengths in float32, which are zero for such a row.

## Fix

Under L2 and IP, a write is refused with a clear error if a row's norm is under 1e-18 and is not zero. No real embedding is that short.
With rows just above the limit, recall under IP was 0.99. COSINE indexes only directions, so it accepts them. A restore does too, since it must not
lose rows that were once accepted. Such rows, and those of a COSINE collection that is later changed to IP, were found only by an exact search.
That was [bug 136](bug-136-tiny-rows-already-stored.md).

## Tests

The cases for `CheckMagnitude` in internal/data/schema, and `test_recall_under_ip_with_tiny_rows`.

## Cost

Those writes are refused.

## Review

See the [independent review](../reviews/review-of-the-fixes-to-recall.md).
