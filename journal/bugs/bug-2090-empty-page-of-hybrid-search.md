# Bug 2090: A later page of a hybrid search was empty

State: fixed

Found by: an independent test of the clients (C6).

## How it showed

If the searches had no limits of their own, Node got no rows at a limit and offset of 10, and REST none at offset 100.

## Cause

Node copies the call's limit into each search, and REST filled in 100. Neither allowed for the offset.

## Fix

Both now get the call's limit plus its offset, as the Go client does. Adding the offset to every search's limit was rejected: pymilvus repeats it beside a limit that its caller chose, and its pages would then be fused from different rows.

## Tests

`TestASearchWithNoLimitOfItsOwnCoversAHybridSearchsOffset`.

## Cost

A REST search with no limit brings fewer than 100 rows to the ranker if the call asks for fewer.
