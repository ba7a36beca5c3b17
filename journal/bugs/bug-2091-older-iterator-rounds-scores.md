# Bug 2091: The older search iterator skipped rows with round_decimal

State: fixed

Found by: an independent test of the clients (C7).

## How it showed

pymilvus's `Collection.search_iterator` ended with no error after 387 of 400 rows.

## Cause

The SDK sends its last score back as a bound, and a rounded bound was compared with unrounded scores.

## Fix

[Its first page](../../internal/api/milvus/search.go) is refused if it has `round_decimal`.

## Tests

`TestTheOlderSearchIteratorCannotRoundItsScores`.

## Cost

Its callers must round the scores themselves.
